// Saves what attempts print, so that a processor which dies takes only the last moments of it along.
//
// Once a period, what each attempt has printed since the last time becomes a piece. Short pieces of all
// attempts share one call to the run service, and a long one is first saved as a file. An attempt that is
// quiet, or over within a moment, costs nothing.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "servers/process/process.h"

namespace wick::process {

// A file that goes by itself unless the run service keeps it, so that no crash or repeated save leaks one.
// It is held for as long as the result lives. The log must end with `text`.
Result<std::shared_ptr<void>> save_log_as_file(const Client& client, std::string_view text, proto::Log& log);

class LogShipper {
 public:
  using Send = std::function<Result<void>(proto::LogPieces)>;

  LogShipper(Loop& loop, Send send);

  void add(uint64_t epoch, std::shared_ptr<Process> process);
  void remove(uint64_t epoch) { sources_.erase(epoch); }

 private:
  struct Source {
    uint64_t epoch = 0;
    std::shared_ptr<Process> process;
    Instant started;
    std::array<uint64_t, 2> saved{};  // By stream.
    // Sent again unchanged until it is acknowledged, since the run service may already have kept its files.
    std::optional<proto::LogPiece> unacknowledged = {};
    std::array<std::shared_ptr<void>, 2> holds = {};
    bool is_over_quota = false;  // Only the end of each piece is sent then.
  };
  using Batch = std::vector<std::shared_ptr<Source>>;

  void keep_shipping();
  void release_output();
  std::vector<Batch> due_batches() const;
  Result<void> cut_piece(Source& source);
  void ship(const Batch& batch);

  Loop& loop_;
  Send send_;
  std::map<uint64_t, std::shared_ptr<Source>> sources_;
  Signal added_;
  Threads thread_;
};

}  // namespace wick::process
