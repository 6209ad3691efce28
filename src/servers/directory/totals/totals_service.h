// The `TotalsPeers` service of one name group.
#pragma once

#include "servers/directory/totals/reporter.h"
#include "servers/directory/totals/totals.wick.h"

namespace wick::directory {

class TotalsService final : public proto::TotalsPeersService {
 public:
  TotalsService(NameGroup& names, Reporter& reporter)
      : TotalsPeersService(names.keys().mint()), names_(names), reporter_(reporter) {}

 private:
  Result<void> verify(Call& call) override { return names_.keys().require_server(call.capability); }

  Result<proto::Nothing> take_reports(Call& /*call*/, const proto::Reports& reports) override {
    WICK_TRY(reporter_.take(reports));
    return proto::Nothing();
  }

  Result<proto::Nothing> take_news(Call& /*call*/, const proto::LimitsNews& news) override {
    names_.limits().take(news);
    return proto::Nothing();
  }

  Result<proto::Climb> climb_from(Call& /*call*/, const proto::Climbing& request) override {
    return names_.limits().climb_here(request.directory());
  }

  Result<proto::RemovedTrees> list_removed_trees(Call& /*call*/, const proto::Nothing& /*request*/) override {
    return names_.limits().own_removed_trees();
  }

  NameGroup& names_;
  Reporter& reporter_;
};

}  // namespace wick::directory
