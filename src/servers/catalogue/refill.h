// Fetches the copies that this server is listed for and lacks, or has other servers take them.
#pragma once

#include "servers/storage/records.wick.h"
#include "servers/storage/restorer.h"

namespace wick::files {

class Refill {
 public:
  // It stops early once `is_current` is false. `missing` falls with each file that is missing no more.
  Refill(ServerContext& context, Shelves& shelves, Restorer& restorer, std::function<bool()> is_current,
         uint64_t& missing)
      : context_(context),
        shelves_(shelves),
        restorer_(restorer),
        is_current_(std::move(is_current)),
        missing_(missing) {}

  // Returns the size of those that it has failed to fetch and may yet, if it knows that.
  std::optional<uint64_t> fetch_all(std::vector<uint64_t> files);
  // The same, but it gives nothing away, and fetches at most `room` bytes.
  void fetch_what_fits(std::span<const uint64_t> files, uint64_t room);
  // Has the files' groups move this server's copies elsewhere, as far as there is room. With `may_drop`,
  // those of the rest go too that are one of three.
  void give_away(std::span<const uint64_t> files, bool may_drop);

 private:
  using Choice = std::function<bool(const proto::FileRecord&, const Content&)>;

  std::vector<uint64_t> fetch_chosen(std::span<const uint64_t> files, const Choice& choose);
  Result<bool> fetch(uint64_t file, const Choice& choose);

  ServerContext& context_;
  Loop& loop_ = context_.loop();
  Shelves& shelves_;
  Restorer& restorer_;
  std::function<bool()> is_current_;
  uint64_t& missing_;
  std::optional<uint64_t> owed_ = 0;
  proto::LedgerStub ledger_{context_.kernel()};
};

}  // namespace wick::files
