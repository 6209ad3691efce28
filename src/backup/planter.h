// Puts a backup's names into a cluster, in three walks. Nobody but the founder may be able to reach them
// meanwhile, since a name is made with every right, and narrowed or revoked afterwards.
//
// It keeps no journal. Each walk passes over what is there already, and so a second run learns again what the
// first had made.
#pragma once

#include <map>

#include "backup/listings.h"
#include "backup/studio.h"

namespace wick::backup {

class Planter {
 public:
  struct Terms {
    uint64_t salt = 0;             // The same for all the runs of one restore, and for no other.
    bool is_same_cluster = false;  // It can then link to what lies outside, and obeys later revocations.
    bool salvages = false;
    bool is_whole = false;  // Members come back too.
    bool keeps_shows = false;
  };

  // A directory that is being filled.
  struct Bed {
    uint64_t old_object = 0;
    std::string path;  // In the backup.
    Capability directory = {};
    bool is_sealed = false;                               // In the backup.
    bool is_new = false;                                  // This run has made it.
    bool holds_top = false;                               // Its one name stands for `path` itself.
    stored::Name::Guard guard = stored::Name::UNGUARDED;  // As it is restored.

    std::string path_of(const stored::Name& name) const {
      return holds_top ? path : path_in(path, name.name());
    }
  };

  Planter(const Inventory& inventory, Pieces& pieces, const Terms& terms, const Watcher& watcher)
      : inventory_(inventory), pieces_(pieces), terms_(terms), watcher_(watcher) {}

  // Chooses the one of each file's names that will be saved. The others are links to it.
  Result<void> survey(const Bed& bed, Batch names);
  // Makes the directories, the symlinks and those names.
  Result<void> plant(const Bed& bed, Batch names);
  // Makes the links, and gives all names their rights. Then it seals, from the bottom up.
  Result<void> finish(const Bed& bed, Batch names);

  // Has one of those walks go through a directory's names.
  using Walk = Result<void> (Planter::*)(const Bed&, Batch);
  Result<stored::Listing> walk(Walk which, const Bed& bed, const stored::Name& directory);
  // Sets the time, the limits and the schedule.
  Result<void> set_properties(const Capability& directory, const std::string& path,
                              const stored::Listing& listing);

  // The new number of a file or directory, or 0.
  uint64_t restored(uint64_t old_object);
  // Links to the old directory will lead to this one.
  Result<void> note_restored(uint64_t old_object, uint64_t object);
  // It comes before `finish`, which revokes whatever rests on any other membership.
  Result<void> enrol_members(const stored::Manifest& manifest);
  // A setting that the cluster refuses must not keep the files from coming back.
  Result<void> pass_over_setting(const std::string& what, const Result<void>& set);
  void use_accounts(Accounts accounts) { accounts_ = std::move(accounts); }
  uint64_t passed_over() const { return passed_over_; }

 private:
  struct Known {
    uint64_t first_name = 0;  // A hash.
    uint64_t object = 0;
  };

  struct Present {
    uint64_t object = 0;
    uint64_t version = 0;
    bool has_link_set = false;
  };
  using PresentNames = std::map<std::string, Present>;
  using Chosen = std::vector<const stored::Name*>;

  Result<void> pass_over(const std::string& what, const Error& error);
  Bed bed_of(const Bed& parent, const stored::Name& name, const Capability& directory) const;
  Result<void> guard_home(const Bed& parent, const stored::Name& name);
  bool is_first_name(const Bed& bed, const stored::Name& file);
  Result<void> for_directories(Batch names, const std::function<Result<void>(const stored::Name&)>& visit);
  Result<PresentNames> read_present(const Bed& bed, Batch names);
  Result<void> make_all(const Bed& bed, const Chosen& names, PresentNames& present);
  Result<void> make_together(const Bed& bed, std::span<const stored::Name* const> names,
                             PresentNames& present);
  Result<std::optional<NameChange::Action>> action_for(const Bed& bed, const stored::Name& name,
                                                       std::vector<std::unique_ptr<Draft>>& drafts);
  Result<void> narrow(const Bed& bed, const stored::Name& name);
  Result<void> finish_directory(const Bed& parent, const stored::Name& name, uint64_t object);

  const Inventory& inventory_;
  Pieces& pieces_;
  Terms terms_;
  const Watcher& watcher_;
  const Client& client_ = inventory_.client();
  Loop& loop_ = pieces_.loop();
  ScratchTable<uint64_t, Known> known_;
  Accounts accounts_;
  std::set<uint64_t> memberships_;
  uint64_t passed_over_ = 0;
  Semaphore turns_{loop_, kDirectoriesAtOnce};
  Semaphore batches_{loop_, 16};
};

}  // namespace wick::backup
