// The evidence, kept apart from a server's disk, that shows when that disk has been put back to an old copy.
//
// A log counts its frames, which is its *progress*. Once a frame is synced, the server tells its own machine
// and its peers of the count. Nobody hears of a count before the disk has it, so a disk that is behind is
// old. So, for all that anybody can tell, is a copy of its files, unless the server's baton fits that.
#pragma once

#include <functional>
#include <map>

#include "protocol/cluster.h"
#include "replica/host/batons.h"
#include "replica/host/peers.pb.h"
#include "replica/storage/storage.pb.h"
#include "wick/threads.h"

namespace wick {

struct Witnessed {
  std::map<ServerId, uint64_t> progress = {};  // The most that is known of each server, this one included.

  void merge(const Witnessed& other);
  bool operator==(const Witnessed&) const = default;
};

// Where a machine keeps the evidence. Whatever is missing or lost there only leaves an old disk unrecognised.
struct WitnessRecord {
  Witnessed found = {};
  // It outlives the process, and never blocks. If it fails, it must leave no earlier batons.
  std::function<void(const Witnessed&, const std::string& batons)> note = nullptr;
  std::function<Result<void>(const Witnessed&)> save = nullptr;  // It outlives a power cut, and blocks.
  uint64_t place = 0;                                            // See rivals.h.
  std::string batons = {};                                       // As last noted.
  // The data has been copied or restored since it was last stamped. `stamp` blocks.
  bool is_copy = false;
  std::function<Result<void>()> stamp = nullptr;
};

namespace replica {

class Witness {
 public:
  Witness(Loop& loop, ServerId self, WitnessRecord record);

  // These two say whether the disk has just been shown to be old. The first is given the log's last frame.
  bool begin_at(const Frame& last);
  bool hear(const Envelope& envelope);
  void tell(Envelope& envelope, bool of_all_servers) const;

  uint64_t progress() const { return progress_; }
  // The same, but for a few seconds after a jump it is still what the old disk had.
  uint64_t settled_progress() const { return loop_.now() < settled_at_ ? before_jump_ : progress_; }
  Presence presence(Address address) const;
  // The disk is old, and its progress will jump past what is known at the next frame that counts.
  bool is_behind() const { return behind_; }
  bool is_copy() const { return record_.is_copy; }
  // Gives the next frame its progress and its mark. It `counts` if the server may be promising anything.
  void begin_frame(Frame& frame, bool counts, GroupSet with_baton);
  // Call it once the frame is synced, and before anything in it is acknowledged.
  void end_frame(uint64_t progress);
  [[noreturn]] void keep_saving();
  void keep_stamping();

  // Call `note` after changing them, and before acting on that.
  Batons& batons() { return batons_; }
  void note() const;

 private:
  bool falls_behind();
  void save();

  Loop& loop_;
  ServerId self_;
  WitnessRecord record_;
  Batons batons_{self_, record_.batons, loop_.random_below(UINT64_MAX)};
  Witnessed known_;
  Witnessed saved_;
  uint64_t progress_ = 0;  // That of the latest frame, which may not be synced or even begun yet.
  uint64_t synced_progress_ = 0;
  uint64_t before_jump_ = 0;
  Instant settled_at_ = Instant::min();
  bool behind_ = false;
  bool failing_ = false;
  Signal learned_;
};

}  // namespace replica
}  // namespace wick
