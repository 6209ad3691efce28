// Commands about each show's part of the pool.
#include <fmt/format.h>

#include "cli/command.h"
#include "cli/output.h"
#include "wick/jobs.h"

namespace wick::cli {
namespace {

Result<void> print_shares(const Command& command, const proto::PoolStatus& pool,
                          const std::optional<std::string>& only) {
  constexpr std::string_view kRow = "{:<20} {:>8} {:>12}\n";
  std::string text = fmt::format(kRow, "SHOW", "WEIGHT", "CORES IN USE");
  Json shares = Json::array();
  for (const proto::ShareStatus& share : pool.shares()) {
    if (only && share.show() != *only) continue;
    text += fmt::format(kRow, share.show().empty() ? "(other jobs)" : printable(share.show()), share.weight(),
                        share.cores_in_use());
    shares.push_back(
        {{"show", share.show()}, {"weight", share.weight()}, {"cores_in_use", share.cores_in_use()}});
  }
  if (only && shares.empty()) return fail(Code::not_found, *only + " has no share of its own");
  return command.json() ? print_json({{"shares", shares}}) : write_out(text);
}

}  // namespace

Result<void> share_command(Command& command) {
  std::optional<std::string> show;
  std::optional<std::string> weight_text;
  command.argument("SHOW", show, "as jobs name it with --show");
  command.argument("WEIGHT", weight_text,
                   "its part of the pool when others want it too; `none` takes the share away");
  command.parse();
  std::optional<uint32_t> weight;
  if (weight_text && *weight_text != "none" && !read_number(*weight_text, weight.emplace()))
    command.wrong_usage("the weight is a whole number, or `none`");
  return command.with_client([&](Client& client) -> Result<void> {
    if (!weight_text) return print_shares(command, WICK_TRY(Jobs(client).pool()), show);
    WICK_TRY(Jobs(client).set_share(*show, weight));
    if (!command.json()) return {};
    return print_json({{"show", *show}, {"weight", weight ? Json(*weight) : Json()}});
  });
}

}  // namespace wick::cli
