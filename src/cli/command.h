// One run of one `wick` command. A command is a function, listed in commands.def, that declares its
// arguments, parses them and does its work:
//
//   Result<void> cat_command(Command& command) {
//     std::string target;
//     command.argument("TARGET", target, "the file to print");
//     command.parse();
//     return command.with_client([&](Client& client) -> Result<void> { ... });
//   }
//
// An error becomes one line on stderr and the exit status. Only the chosen command's function runs, so the
// number of commands adds nothing to start-up.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/values.h"
#include "client/connect/folder.h"
#include "wick/linux_loop.h"
#include "wick/session.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace wick::cli {

inline constexpr int kExitError = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitUnknown = 123;
inline constexpr int kExitJobError = 125;

// What --timeout covers for the client that `with_client` gives.
enum class Timing : uint8_t {
  whole,     // All its calls together.
  steps,     // Each call, because the work has no bound.
  if_given,  // All its calls together if --timeout was given, and otherwise they wait for ever.
};

// Status 1 says that nothing changed, so a command that `changes` must not give it because its output failed.
enum class Effect : uint8_t { reads, changes };

class Command {
 public:
  Command(std::string_view name, Timing timing, std::string_view summary, std::vector<std::string> words);
  ~Command();

  // `T` is any type that values.h reads. A `std::optional` may be left out; a `std::vector` takes one or
  // more.
  template <typename T>
  void argument(const std::string& name, T& value, const std::string& help) {
    add_argument(name, reader_for(value), kIsOptional<T>, kIsVector<T>, help);
  }
  // `names` is like "-r,--retries". What `value` holds is the default; a `std::vector` takes repeats.
  template <typename T>
  void option(const std::string& names, T& value, const std::string& help) {
    add_option(names, value_name<T>(), reader_for(value), kIsVector<T>, help);
  }
  void flag(const std::string& names, bool& value, const std::string& help);
  // For options that are listed in a table. A flag's reader is given no text.
  void add_option(const std::string& names, std::string_view value_name, ValueReader reader, bool many,
                  const std::string& help);
  void add_flag(const std::string& names, ValueReader reader, const std::string& help);
  // The rest of the line, from the first word that is no option or from `--`, exactly as it was given.
  void rest(const std::string& name, std::vector<std::string>& words, const std::string& help);

  // Ends the process after `--help` or wrong usage.
  void parse();
  [[noreturn]] void wrong_usage(std::string_view problem) const;

  const std::vector<std::string>& words() const { return words_; }

  // The options that every command takes.
  const Folder& folder() const { return folder_; }
  bool json() const { return json_; }
  Duration timeout() const { return timeout_.value_or(30s); }
  const std::optional<Duration>& given_timeout() const { return timeout_; }

  // Makes the timeout cover each call. This is for options such as -r, which make the amount of work
  // unbounded.
  void time_each_step() { timing_ = Timing::steps; }

  // Runs `body` as a thread on `loop()`.
  Result<void> on_loop(const std::function<Result<void>()>& body);
  // The same, with the user's login on $WICK_NODE. Nothing has been sent yet. Leave `options.address` alone.
  Result<void> with_client(const std::function<Result<void>(Client&)>& body, SessionOptions options = {});
  // Lets the session's large transfers use several of this many cores.
  Result<void> use_cores(Session& session, size_t cores);
  // Made on first use, so a command may fork until then.
  LinuxLoop& loop();

  // The exit status after success, and after a definite error.
  void exit_with(int status) { success_status_ = status; }
  void fail_with(int status) { error_status_ = status; }
  // Says that the command has changed something, so that a later error is no definite one. See
  // `after_change`.
  void note_change(std::string state) { changed_ = std::move(state); }
  // The client of `with_client` then works under the locks that its caller has at that moment.
  void carry_callers_locks() { carries_locks_ = true; }
  bool has_changed() const { return changed_.has_value(); }
  // Says that stdout now holds data, so that a later error must not be printed there.
  void begin_data() { data_begun_ = true; }
  // Prints the error, if any, and gives the exit status. With --json the error also goes to stdout.
  int finish(const Result<void>& outcome, Effect effect = Effect::reads) const;

 private:
  void add_argument(const std::string& name, ValueReader reader, bool optional, bool many,
                    const std::string& help);
  CLI::Option* add(const std::string& names, ValueReader reader, const std::string& help);

  std::string name_;
  Timing timing_;
  std::vector<std::string> words_;
  std::unique_ptr<CLI::App> parser_;
  std::optional<std::string> dir_;
  Folder folder_;
  std::optional<Duration> timeout_;
  std::optional<std::string> changed_;
  bool json_ = false;
  bool carries_locks_ = false;
  bool data_begun_ = false;
  int success_status_ = 0;
  int error_status_ = kExitError;
  std::unique_ptr<LinuxLoop> loop_;
};

#define WICK_COMMAND(name, function, timing, effect, summary) Result<void> function(Command& command);
#include "cli/commands.def"
#undef WICK_COMMAND

}  // namespace wick::cli
