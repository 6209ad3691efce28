// The run service as users call it: with a pass, or with a job's capability.
#pragma once

#include "protocol/run.wick.h"
#include "servers/run/farm.h"

namespace wick::run {

class JobService : public proto::RunService {
 public:
  JobService(ServerContext& context, Reign& reign)
      : RunService(context.keys.mint()), context_(context), reign_(reign) {}

  bool owns(uint64_t object) const override { return kind_of(object) == ObjectKind::job; }

 private:
  struct Subject {
    std::shared_ptr<Farm> farm;
    std::shared_ptr<Job> job;
  };
  // The job that the call's capability names, if that is still valid.
  Result<Subject> subject(const Call& call);
  Result<std::shared_ptr<Farm>> farm_for(const Call& call, ObjectKind pass);

  Result<uint64_t> generation(uint64_t object) override;
  Result<void> verify(Call& call) override;
  Result<proto::Info> info(Call& call) override;
  Result<proto::Granted> revoke(Call& call) override;
  Result<proto::Nothing> destroy(Call& call) override;

  Result<proto::Granted> submit(Call& call, const proto::Submission& submission) override;
  Result<proto::JobPage> list_jobs(Call& call, const proto::JobQuery& query) override;
  Result<proto::UsagePage> list_usage(Call& call, const proto::UsageQuery& query) override;
  Result<proto::PoolStatus> list_processors(Call& call, const proto::Nothing& nothing) override;
  Result<proto::ProcessorAccess> find_processor(Call& call, const proto::ProcessorName& wanted) override;
  Result<proto::Nothing> drain(Call& call, const proto::Draining& draining) override;
  Result<proto::Nothing> rush(Call& call, const proto::Rushing& rushing) override;
  Result<proto::Nothing> tag(Call& call, const proto::Tagging& tagging) override;
  Result<proto::Nothing> set_limit(Call& call, const proto::LimitSetting& setting) override;
  Result<proto::Nothing> set_share(Call& call, const proto::ShareSetting& setting) override;
  Result<proto::Wrangling> get_wrangler(Call& call, const proto::Wrangling& wrangling) override;
  Result<proto::Nothing> set_wrangler(Call& call, const proto::Wrangling& wrangling) override;
  Result<proto::Nothing> end_removed(Call& call, const proto::Nothing& nothing) override;
  Result<proto::Nothing> require_vacancy(Call& call, const proto::Newcomer& newcomer) override;
  Result<proto::AttemptFences> find_unknown(Call& call, const proto::AttemptFences& attempts) override;
  Result<proto::JobNews> wait(Call& call, const proto::WaitRequest& request) override;
  Result<proto::TaskPage> list_tasks(Call& call, const proto::TaskRange& range) override;
  Result<proto::TaskPage> list_running(Call& call, const proto::Nothing& nothing) override;
  Result<proto::Nothing> check_attempt(Call& call, const proto::AttemptEpoch& asked) override;
  Result<proto::EndState> await_end(Call& call, const proto::Patience& patience) override;
  Result<proto::LogPiecePage> list_log_pieces(Call& call, const proto::LogPieceQuery& query) override;
  Result<proto::TaskCount> change(Call& call, const proto::JobChange& change) override;

  ServerContext& context_;
  Reign& reign_;
};

}  // namespace wick::run
