// Puts the run service together, and serves its processors.
#include "servers/run/run_server.h"

#include "protocol/gates.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "servers/common/pass_check.h"
#include "servers/common/shared_settings.h"
#include "servers/run/job_service.h"
#include "servers/run/logs.h"

namespace wick::run {
namespace {

bool is_saved(const proto::Log& log) { return !log.file().empty() || log.text().size() == log.size(); }

class PoolService : public proto::PoolService {
 public:
  PoolService(ServerContext& context, Reign& reign)
      : proto::PoolService(context.keys.mint()), context_(context), reign_(reign) {}

 private:
  Result<void> verify(Call& call) override {
    WICK_TRY(check_pass(context_, call.capability, ObjectKind::pool_pass, 0));
    WICK_TRY(reign_.farm())->membership.note_contact(call.from);
    return {};
  }

  Result<proto::Orders> pulse(Call& call, const proto::Heartbeat& heartbeat) override {
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    proto::Orders orders;
    orders.set_network_allowed(known_settings(context_).jobs_may_use_network);
    farm->attempts.pass_epoch(heartbeat.highest_epoch());
    Processor& processor =
        *WICK_TRY(heartbeat.leaving() ? farm->membership.leave(heartbeat.boot())
                                      : farm->membership.hear(heartbeat.boot(), call.capability, call.from));
    processor.is_old = !is_open(Gate::shows, call.version);
    farm->membership.note_cut_off(processor, heartbeat.cut_off());
    if (farm->limits.hear(processor.id(), heartbeat)) farm->attempts.dispatch();
    for (const proto::Fence& fence : heartbeat.running()) {
      if (!farm->attempts.find(fence.epoch())) *orders.add_given_up() = fence;
    }
    orders.set_spawned_lost_below(processor.record.spawned_lost_below());
    WICK_TRY(heartbeat.leaving() ? farm->journal.sync() : farm->journal.sync_at_leisure());
    return orders;
  }

  Result<proto::MissingLogs> report(Call& /*call*/, const proto::Finished& finished) override {
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    const std::shared_ptr<Placement> attempt = farm->attempts.find(finished.fence().epoch());
    proto::MissingLogs missing;
    // Otherwise it has been recorded already, or given up with the boot that it was given to.
    if (attempt && farm->membership.is_from(*attempt, finished.boot())) {
      if (std::exchange(attempt->is_being_reported, true)) return fail(Code::busy, "it is being recorded");
      const Finally reported([&] { attempt->is_being_reported = false; });
      attempt->units_end = Instant::min();
      proto::Ending ending = finished.ending();
      ending.mutable_unfinished()->resize(std::min(ending.unfinished().size(), kInlineLog));
      ending.mutable_reason()->resize(std::min(ending.reason().size(), kInlineLog));
      WICK_TRY(keep_logs(context_, farm->journal, *attempt, ending));
      if (farm->journal.closed()) return not_leading();
      if (finished.can_save_again()) {
        missing.set_out(is_saved(finished.ending().out()) && !is_saved(ending.out()));
        missing.set_err(is_saved(finished.ending().err()) && !is_saved(ending.err()));
      }
      if (missing.out() || missing.err()) return missing;
      if (ending.cause() == proto::Ending::EXITED && !(is_saved(ending.out()) && is_saved(ending.err()))) {
        // A failure would say that the old versions of its outputs have stayed.
        if (!ending.published()) ending.set_cause(proto::Ending::NOT_SAVED);
        ending.set_reason(
            "what it printed could not be saved; see `wick status` for full or silent servers, and `wick "
            "quota /`");
      }
      farm->attempts.end(attempt, std::move(ending));
      farm->attempts.wait_until_recorded(*attempt);
    }
    WICK_TRY(farm->journal.sync());
    return missing;
  }

  Result<proto::Nothing> renew_units(Call& /*call*/, const proto::UnitsHolder& holder) override {
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    const std::shared_ptr<Placement> attempt = farm->attempts.find(holder.fence().epoch());
    const bool runs = attempt && !attempt->has_ended() && farm->membership.is_from(*attempt, holder.boot());
    if (runs) farm->attempts.renew_units(*attempt);
    // A renewal rests on the leader's lease, so it need not wait for the disks to take others' commits.
    if (!runs || !farm->journal.has_committed(attempt->renews_units_from)) WICK_TRY(farm->journal.sync());
    if (!runs) return fail(Code::fenced, "the attempt has been given up");
    return proto::Nothing{};
  }

  Result<proto::Nothing> save_pieces(Call& /*call*/, const proto::LogPieces& pieces) override {
    if (std::cmp_greater(pieces.pieces_size(), kMaxLogPieces))
      return fail(Code::too_large, "too many pieces");
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    farm->journal.budget().wait();
    for (const proto::LogPiece& piece : pieces.pieces()) {
      const std::shared_ptr<Placement> attempt = farm->attempts.find(piece.epoch());
      if (attempt && farm->membership.is_from(*attempt, pieces.boot()))
        WICK_TRY(keep_piece(context_, farm->journal, *attempt, piece));
    }
    WICK_TRY(farm->journal.sync_at_leisure());
    return proto::Nothing{};
  }

  Result<proto::Fence> admit_spawned(Call& call, const proto::Spawned& spawned) override {
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    Processor& processor = *WICK_TRY(farm->membership.hear(spawned.boot(), call.capability, call.from));
    proto::Fence fence = WICK_TRY(farm->spawned.admit(processor, spawned.fence().slot()));
    WICK_TRY(farm->journal.sync());
    return fence;
  }

  Result<proto::Nothing> fence_spawned(Call& call, const proto::Spawned& spawned) override {
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    const Processor& processor = *WICK_TRY(farm->membership.hear(spawned.boot(), call.capability, call.from));
    WICK_TRY(farm->spawned.fence(processor, spawned.fence()));
    return proto::Nothing{};
  }

  ServerContext& context_;
  Reign& reign_;
};

class RunServer : public Hosted {
 public:
  explicit RunServer(ServerContext& context)
      : context_(context), reign_(context_), jobs_(context_, reign_), pool_(context_, reign_) {
    Group& group = context.replicas.group(kRunGroup);
    group.add_service(jobs_);
    group.add_service(pool_);
  }

 private:
  ServerContext context_;
  Reign reign_;
  JobService jobs_;
  PoolService pool_;
};

}  // namespace
}  // namespace wick::run

std::unique_ptr<wick::Hosted> wick::host_run_service(ServerContext& context) {
  return std::make_unique<run::RunServer>(context);
}
