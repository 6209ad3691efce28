#include "client/jobs/each.h"

#include <fmt/format.h>

#include <optional>

namespace wick {

Result<void> change_each(Loop& loop, size_t count, const std::function<Result<void>(size_t)>& change) {
  constexpr size_t kAtOnce = 64;
  size_t failed = 0;
  std::optional<Error> worst;
  WICK_TRY(parallel_for(loop, count, kAtOnce, [&](size_t index) {
    if (const Result<void> changed = change(index); !changed) {
      ++failed;
      if (!worst || changed.error().code == Code::outcome_unknown) worst = changed.error();
    }
    return Result<void>();
  }));
  if (!worst) return {};
  if (failed == count) return fail(*worst);
  return fail(worst->code == Code::outcome_unknown ? worst->code : Code::incomplete,
              fmt::format("it was done to only {} of {}: {}", count - failed, count, worst->message));
}

}  // namespace wick
