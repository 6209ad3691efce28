// When some name groups go back in time and others do not, a change that spanned two of them can be left half
// made. Each group then compares its own files and directories with all the entries that name them.
//
//   A file that has a name, but whose record was given up, gets the record back from that entry.
//   A file whose holders both lack it is looked for on the other servers.
//   A file, directory, symlink or link that has lost its name gets one in /lost+found.
//   So does one directory of each loop.
//   A link set gets one member for each name that its file has.
//   A directory with two home entries keeps one, and the other becomes a link.
//
// No revocation is undone, even one that is half lost: the administrator recovers such a name.
// No server erases any bytes until a group that has gone back has done the first two.
#pragma once

#include <map>

#include "servers/catalogue/mending_calls.h"
#include "servers/catalogue/reclaimer.h"

namespace wick::files {

// Whether the group may lack the records of files that still have names.
bool may_lack_records(View& view);
// Whether it has done all of the above for every loss that it knows of.
bool has_mended_names(View& view);
// Within a command, before it numbers a file.
void note_numbers_given_up(Transaction& transaction);

class Salvage {
 public:
  Salvage(ServerContext& context, Group& group, Reclaimer& reclaimer)
      : context_(context), group_(group), reclaimer_(reclaimer), woken_(context.loop()) {}

  // Runs for as long as this server leads the group.
  [[noreturn]] void run();
  // Another group has gone back, and this is now the total of all their skips.
  Result<void> hear_of_loss(uint64_t skipped);
  // A group that has gone back has lost fences and horizons, so it may judge no attempt and no receipt until
  // it has them from the others. This waits a little for that, and then gives `busy`.
  Result<void> await_common_keys();

 private:
  struct Survey {
    std::vector<References::value_type> named;  // In rising order.
    std::set<uint64_t> hard_linked;
    std::map<uint64_t, proto::NamedFile> given_up;
    std::map<uint64_t, proto::DirectoryHome> records;  // By directory.
    std::multimap<uint64_t, proto::DirectoryHome> homes;
  };

  Result<void> salvage();
  Result<Survey> survey();
  Result<void> reinstate(proto::NamedFile file);
  Result<void> shelter_nameless(const Survey& survey);
  Result<void> shelter(std::span<const uint64_t> suspects);
  Result<void> rehome(const Survey& survey);
  Result<void> record(const proto::Salvaged& done);

  ServerContext& context_;
  Group& group_;
  Reclaimer& reclaimer_;
  MendingCalls calls_{context_};
  bool wanted_ = false;
  Signal woken_;
  bool has_common_keys_ = false;
  Signal got_common_keys_{context_.loop()};
};

}  // namespace wick::files
