// Finds the files that a loss has left with a count and no name, so that an operator can name or destroy
// them.
#pragma once

#include "protocol/file.wick.h"
#include "servers/catalogue/reclaimer.h"

namespace wick::files {

class FileCensus : public proto::FileCensusService {
 public:
  FileCensus(ServerContext& context, Group& group, Reclaimer& reclaimer)
      : FileCensusService(context.keys.mint()), context_(context), group_(group), reclaimer_(reclaimer) {}

 private:
  Result<void> verify(Call& call) override;
  Result<proto::FileNumbers> list_doubted(Call& call, const proto::FileNumbers& request) override;
  Result<proto::FileNumbers> find_nameless(Call& call, const proto::FileNumbers& request) override;

  ServerContext& context_;
  Group& group_;
  Reclaimer& reclaimer_;
};

}  // namespace wick::files
