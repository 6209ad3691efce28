// Takes cuts. The leader of the first name group runs one round at a time, for all who have asked meanwhile.
// Each step goes to all name groups at once, and begins when all have answered the last.
//
// 1. Get ready: name the files that mounts of 0.4.0 have closed. So a group that is down pauses nobody.
// 2. Pause: hold changes back, and finish the transactions that have been decided.
// 3. Begin: commit the cuts, unless such a transaction is left.
// 4. Confirm: commit that no name has changed since, and go on.
//
// If all confirm, then between steps 3 and 4 every group was as its cut shows it, and no transaction was half
// performed. Both checks are the machines' own, so no clock, failover or late packet can make a cut wrong.
#pragma once

#include <deque>
#include <memory>

#include "servers/directory/name_group.h"
#include "servers/directory/snapshots/cuts.wick.h"

namespace wick::directory {

// Calls a `Cutting` operation. Silence comes back as `busy`.
template <typename Reply, typename Request>
Result<Reply> ask_about_cuts(NameGroup& names, GroupId group,
                             Result<Reply> (proto::CuttingStub::*operation)(const Capability&, const Request&,
                                                                            const Via&) const,
                             const Request& request, Duration patience = kPeerTimeout) {
  const Via via = names.context().to_group(group, names.loop().now() + patience);
  return busy_if_silent(
      (proto::CuttingStub(names.context().kernel()).*operation)(names.keys().server_pass(), request, via));
}

// For a directory of this group. The cut expires unless it is named or renewed.
Result<stored::Cut> take_cut(NameGroup& names, uint64_t root, bool borrowed,
                             stored::Cut::Precedence precedence = stored::Cut::PLAIN);
// A group that does not hear of it finds out by asking.
void drop_everywhere(NameGroup& names, const stored::Cuts& cuts);

class Cutter : public proto::CuttingService {
 public:
  explicit Cutter(NameGroup& names) : CuttingService(names.keys().mint()), names_(names) {}

  // The duty of the first name group's leader.
  void run_rounds();

 private:
  struct Wish {
    stored::Cut cut;
    std::optional<Result<void>> outcome = std::nullopt;
  };
  using Wishes = std::vector<std::shared_ptr<Wish>>;

  Result<void> verify(Call& call) override { return names_.keys().require_server(call.capability); }

  Result<stored::Cut> take(Call& call, const stored::Cut& wanted) override;
  Result<stored::CutState> get_ready(Call& call, const proto::Nothing& request) override;
  Result<proto::Nothing> pause(Call& call, const proto::PauseRequest& request) override;
  Result<proto::Nothing> begin(Call& call, const stored::Cuts& round) override;
  Result<proto::Nothing> confirm(Call& call, const stored::Cuts& round) override;
  Result<proto::Nothing> drop(Call& call, const stored::Cuts& cuts) override;
  Result<stored::Cuts> find_ended(Call& call, const stored::Cuts& cuts) override;
  Result<proto::Lineage> read_lineage(Call& call, const proto::LineageRequest& request) override;
  Result<stored::PastEntry> read_stored(Call& call, const proto::StoredEntry& wanted) override;

  // Refuses the wishes for which there is no room, and gives the others their ids.
  Result<stored::Cuts> give_ids(const Wishes& wishes);
  Result<void> run_round(const Wishes& wishes, Duration longest_pause);

  NameGroup& names_;
  std::deque<std::shared_ptr<Wish>> waiting_;
  Signal changed_{names_.loop()};
  uint64_t last_id_ = 0;
  Duration paused_{};  // By the last round that was whole.
  Instant rest_until_ = Instant::min();
};

}  // namespace wick::directory
