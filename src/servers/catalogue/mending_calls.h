// The calls by which a group that salvages has the name groups list and mend their entries.
#pragma once

#include <functional>

#include "servers/common/context.h"
#include "servers/common/mending.wick.h"

namespace wick::files {

class MendingCalls {
 public:
  explicit MendingCalls(ServerContext& context) : context_(context) {}

  // Every page of every name group.
  Result<void> list(const proto::GivenUpFiles& wanted,
                    const std::function<void(const proto::Mentions&)>& take) const;

  // What can never be mended is logged, and is no error.
  template <typename Operation, typename Request>
  Result<void> mend(GroupId group, Operation operation, const Request& request, uint64_t object) const {
    const proto::MendingStub stub(context_.kernel());
    return unless_hopeless((stub.*operation)(context_.keys.server_pass(), request, to(group)), object);
  }

 private:
  static Result<void> unless_hopeless(const Result<proto::Nothing>& mended, uint64_t object);
  Via to(GroupId group) const;

  ServerContext& context_;
};

}  // namespace wick::files
