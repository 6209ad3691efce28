// Parses a command's words with CLI11, and gives it a loop and a client.
#include "cli/command.h"

#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/output.h"
#include "client/connect/connect.h"
#include "client/connect/faults.h"
#include "client/connect/instance_notes.h"
#include "client/connect/lock_notes.h"
#include "client/files/file_cache.h"
#include "client/names/after_change.h"
#include "client/names/instance_fences.h"
#include "platform/linux/loop_set.h"
#include "protocol/for_ever.h"

namespace wick::cli {
namespace {

// CLI11 splits `[a,b]` into two values, swallows `++`, and takes the next word as the value of `--name=`.
// Adding a NUL, which no real argument can hold, hides such words from it.
constexpr char kShield = '\0';

std::string shielded(const std::string& word) {
  if (word.starts_with("--") && word.find('=') == word.size() - 1) return word + kShield;
  return word.starts_with('[') || word == "++" ? kShield + word : word;
}

std::string unshielded(std::string text) {
  std::erase(text, kShield);
  return text;
}

// A wait may be answered just before its deadline, and fetching the result then takes this much longer.
constexpr Duration kTimeForResult = 250ms;

std::string timeout_help(Timing timing) {
  if (timing == Timing::if_given)
    return "the longest to wait, after which the job goes on (default: no limit)";
  return timing == Timing::whole ? "how long to wait for the cluster (default: 30s)"
                                 : "how long to wait for the cluster at each step (default: 30s)";
}

}  // namespace

Command::Command(std::string_view name, Timing timing, std::string_view summary,
                 std::vector<std::string> words)
    : name_(fmt::format("wick {}", name)),
      timing_(timing),
      words_(std::move(words)),
      parser_(std::make_unique<CLI::App>(std::string(summary), name_)) {}

Command::~Command() = default;

CLI::Option* Command::add(const std::string& names, ValueReader reader, const std::string& help) {
  auto read_all = [this, names, reader = std::move(reader)](const CLI::results_t& words) {
    for (const std::string& word : words) {
      if (const auto read = reader(unshielded(word)); !read) wrong_usage(names + ": " + read.error().message);
    }
    return true;
  };
  return parser_->add_option(names, CLI::callback_t(std::move(read_all)), help);
}

void Command::add_argument(const std::string& name, ValueReader reader, bool optional, bool many,
                           const std::string& help) {
  CLI::Option* added = add(name, std::move(reader), help)->type_name("")->required(!optional);
  if (many) added->expected(1, -1)->allow_extra_args();
}

void Command::add_option(const std::string& names, std::string_view value_name, ValueReader reader, bool many,
                         const std::string& help) {
  add(names, std::move(reader), help)
      ->type_name(std::string(value_name))
      ->multi_option_policy(many ? CLI::MultiOptionPolicy::TakeAll : CLI::MultiOptionPolicy::TakeLast);
}

void Command::flag(const std::string& names, bool& value, const std::string& help) {
  parser_->add_flag_callback(names, [&value] { value = true; }, help);
}

void Command::add_flag(const std::string& names, ValueReader reader, const std::string& help) {
  const auto set = [this, names, reader = std::move(reader)] {
    if (const auto read = reader(""); !read) wrong_usage(names + ": " + read.error().message);
  };
  parser_->add_flag_callback(names, set, help);
}

void Command::rest(const std::string& name, std::vector<std::string>& words, const std::string& help) {
  argument(name, words, help);
  parser_->positionals_at_end();
}

void Command::parse() {
  option("--dir", dir_, "the cluster's folder (default: $WICK_DIR, or ~/.wick)");
  option("--timeout", timeout_, timeout_help(timing_));
  flag("--json", json_, "report in JSON");

  std::vector<std::string> last_first;
  std::transform(words_.rbegin(), words_.rend(), std::back_inserter(last_first), shielded);
  try {
    parser_->parse(last_first);
  } catch (const CLI::CallForHelp&) {
    std::exit(write_out(parser_->help()) ? 0 : kExitError);
  } catch (const CLI::ParseError& error) {
    wrong_usage(error.what());
  }
  folder_ = Folder::choose(dir_);
}

void Command::wrong_usage(std::string_view problem) const {
  print_error(fmt::format("{}; see `{} --help`", problem, name_));
  // This may run on a Wick thread, whose stack the exit handlers do not expect, so it must not call `exit`.
  std::_Exit(kExitUsage);
}

LinuxLoop& Command::loop() {
  if (!loop_) loop_ = LinuxLoop::create();
  return *loop_;
}

Result<void> Command::on_loop(const std::function<Result<void>()>& body) {
  Result<void> outcome;
  loop().run([&] { outcome = body(); });
  return outcome;
}

Result<void> Command::with_client(const std::function<Result<void>(Client&)>& body, SessionOptions options) {
  const ClientSettings settings = WICK_TRY(read_client_settings(folder_));
  WICK_TRY(require_not_stopped(folder_));
  return on_loop([&]() -> Result<void> {
    const auto session = WICK_TRY(open_session(loop(), settings, options));
    Client client{*session, settings.login, timeout()};
    if (carries_locks_) {
      client.login.locks = [claims = callers_locks(settings.login)] { return claims; };
      session->instances().inherit([instances = ancestors_instances(settings.login)] { return instances; });
    }
    if (timing_ == Timing::whole) client.finish_by = client.deadline();
    if (timing_ == Timing::if_given && timeout_) client.finish_by = client.deadline() + kTimeForResult;
    // A job waits out an outage, so whoever waits for it does too.
    if (timing_ == Timing::if_given && !timeout_) client.timeout = kForEver;
    Result<void> outcome = body(client);
    session->leave();
    return outcome;
  });
}

Result<void> Command::use_cores(Session& session, size_t cores) {
  const auto prepare = [faults = WICK_TRY(read_client_settings(folder_)).faults](LinuxLoop& each) {
    return obey_faults(each, faults);
  };
  session.file_cache().couriers.allow(cores, linux_loop_sets(loop(), prepare));
  return {};
}

int Command::finish(const Result<void>& outcome, Effect effect) const {
  if (outcome) return success_status_;
  const Error error = changed_ ? after_change(outcome.error(), *changed_) : outcome.error();
  // The text may be an object's only capability.
  if (const auto& lost = unwritten_output(); lost && (effect == Effect::changes || changed_)) {
    print_error(fmt::format("{}; any change that the command made stands, and it would have printed: {}",
                            outcome.error().message, *lost));
    return kExitUnknown;
  }
  const bool unknown = error.code == Code::outcome_unknown;
  std::string message = error.message.empty() ? std::string(code_name(error.code)) : error.message;
  if (json_ && !data_begun_)
    std::ignore = print_json({{"error", code_name(error.code)}, {"message", message}});
  if (unknown && !message.contains("outcome unknown")) message.insert(0, "outcome unknown: ");
  print_error(message);
  return unknown ? kExitUnknown : error_status_;
}

}  // namespace wick::cli
