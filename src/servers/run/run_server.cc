// Puts the run service together, and serves its processors.
#include "servers/run/run_server.h"

#include "client/permits.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "servers/run/job_service.h"
#include "servers/run/sweeper.h"

namespace wick::run {
namespace {

// Cut and not refused, or the processor would report it for ever.
proto::Ending within_bounds(proto::Ending ending) {
  for (std::string* text :
       {ending.mutable_reason(), ending.mutable_out()->mutable_text(), ending.mutable_err()->mutable_text(),
        ending.mutable_out()->mutable_file(), ending.mutable_err()->mutable_file()}) {
    text->resize(std::min(text->size(), kInlineLog));
  }
  return ending;
}

bool is_saved(const proto::Log& log) { return !log.file().empty() || log.text().size() == log.size(); }

class PoolService : public proto::PoolService {
 public:
  PoolService(ServerContext& context, Reign& reign)
      : proto::PoolService(context.keys.mint()), context_(context), reign_(reign) {}

 private:
  Result<void> verify(Call& call) override {
    return context_.session.permits().check(call.capability, ObjectKind::pool_pass, 0,
                                            context_.loop().now() + 5s);
  }

  Result<proto::Orders> pulse(Call& call, const proto::Heartbeat& heartbeat) override {
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    proto::Orders orders;
    orders.set_network_allowed(context_.settings.jobs_may_use_network);
    if (heartbeat.leaving()) {
      WICK_TRY(farm->membership.leave(heartbeat.boot()));
    } else {
      context_.kernel().warm(
          WICK_TRY(farm->membership.hear(heartbeat.boot(), call.capability, call.from))->port);
    }
    for (const proto::Fence& fence : heartbeat.running()) {
      if (!farm->attempts.find(fence.epoch())) *orders.add_given_up() = fence;
    }
    WICK_TRY(farm->journal.sync());
    return orders;
  }

  Result<proto::Nothing> report(Call& /*call*/, const proto::Finished& finished) override {
    const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
    const std::shared_ptr<Attempt> attempt = farm->attempts.find(finished.fence().epoch());
    // Otherwise it has been recorded already, or given up with the boot that it was given to.
    if (attempt && farm->membership.is_from(*attempt, finished.boot())) {
      proto::Ending ending = within_bounds(finished.ending());
      WICK_TRY(keep_logs(context_.kernel(), farm->journal, attempt->job->id(), attempt->epoch(), ending));
      if (ending.cause() == proto::Ending::EXITED && !(is_saved(ending.out()) && is_saved(ending.err()))) {
        ending.set_cause(proto::Ending::NOT_SAVED);
        ending.set_reason("what it printed could not be saved; see `wick status` for full or silent servers");
      }
      if (farm->journal.closed()) return not_leading();
      farm->attempts.end(attempt, std::move(ending));
      farm->attempts.wait_until_recorded(*attempt);
    }
    WICK_TRY(farm->journal.sync());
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
