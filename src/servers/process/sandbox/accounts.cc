#include "servers/process/sandbox/accounts.h"

#include <fmt/core.h>

#include "servers/process/sandbox/job_root.h"

namespace wick::process {
namespace {

constexpr Identity kUsualIdentity{1000, 1000};

// The files have no way to quote their separators.
std::string_view field(std::string_view text, std::string_view otherwise) {
  constexpr std::string_view kSeparators(":\n\0", 3);
  return text.empty() || text.find_first_of(kSeparators) != std::string_view::npos ? otherwise : text;
}

std::string_view home_of(const proto::Plan& plan) {
  constexpr std::string_view kStart = "HOME=";
  for (const std::string_view setting : plan.environment()) {
    if (setting.starts_with(kStart)) return setting.substr(kStart.size());
  }
  return {};
}

}  // namespace

Identity identity_of(const proto::Plan& plan) {
  return plan.has_owner() ? Identity{plan.owner().uid(), plan.owner().gid()} : kUsualIdentity;
}

// A job that was refused a user namespace stays the jobs' account.
Result<void> list_accounts(Covers& covers, const proto::Plan& plan) {
  const Identity identity = identity_of(plan);
  const std::string_view user = field(plan.owner().user(), "wick");
  const std::string_view home = field(home_of(plan), "/tmp");
  WICK_TRY(covers.set("/etc/passwd",
                      fmt::format("{0}:x:{1}:{2}::{3}:/bin/sh\n{0}:x:{4}:{5}::{3}:/bin/sh\n"
                                  "nobody:x:65534:65534::/tmp:/bin/sh\n",
                                  user, identity.uid, identity.gid, home, kJobAccount.uid, kJobAccount.gid)));
  return covers.set("/etc/group",
                    fmt::format("{0}:x:{1}:\n{0}:x:{2}:\nnogroup:x:65534:\n",
                                field(plan.owner().group(), "wick"), identity.gid, kJobAccount.gid));
}

}  // namespace wick::process
