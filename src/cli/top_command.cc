// `wick top`: one thread samples, and another waits for keys and signals. The terminal is left as it was
// found, however the command ends or is suspended.
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <termios.h>
#include <unistd.h>

#include <csignal>

#include "cli/command.h"
#include "cli/output.h"
#include "cli/signals.h"
#include "cli/top_screen.h"
#include "watch/sampler.h"

namespace wick::cli {
namespace {

constexpr Duration kShortestInterval = 200ms;
constexpr Duration kBetweenTwoLooks = 500ms;

// While this lives, the terminal shows its alternate screen, with no cursor, wrapping or echo.
class Terminal {
 public:
  Terminal() : has_keys_(::tcgetattr(STDIN_FILENO, &saved_) == 0) {
    termios raw = saved_;
    raw.c_lflag &= ~static_cast<tcflag_t>(ICANON | ECHO);
    if (has_keys_) ::tcsetattr(STDIN_FILENO, TCSANOW, &raw);
    std::ignore = write_out("\x1b[?1049h\x1b[?25l\x1b[?7l");
  }
  Terminal(const Terminal&) = delete;
  Terminal& operator=(const Terminal&) = delete;
  ~Terminal() {
    std::ignore = write_out("\x1b[?7h\x1b[?25h\x1b[?1049l");
    if (has_keys_) ::tcsetattr(STDIN_FILENO, TCSANOW, &saved_);
  }

  bool has_keys() const { return has_keys_; }

  static void draw(const watch::Sample& sample, const watch::History& history) {
    winsize size{};
    ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
    const Screen screen{size.ws_col > 0 ? size.ws_col : 80U, size.ws_row > 0 ? size.ws_row : 24U,
                        !environment("NO_COLOR")};
    std::vector<std::string> lines = top_lines(sample, history, screen);
    lines.resize(screen.rows);
    std::ignore = write_out(fmt::format("\x1b[H\x1b[K{}", fmt::join(lines, "\r\n\x1b[K")));
  }

 private:
  termios saved_{};
  bool has_keys_;
};

Result<void> print_once(Loop& loop, watch::Sampler& sampler) {
  WICK_TRY(sampler.take().require_login());
  loop.sleep_for(kBetweenTwoLooks);
  const watch::Sample sample = sampler.take();
  return print_line(fmt::format("{}", fmt::join(top_lines(sample, {}, {}), "\n")));
}

Result<void> watch_until_told(LinuxLoop& loop, watch::Sampler& sampler, Duration interval,
                              const Descriptor& signals) {
  watch::Sample sample = sampler.take();
  WICK_TRY(sample.require_login());
  watch::History history;
  std::optional<Terminal> terminal(std::in_place);
  Signal quit(loop);

  const auto on_signal = loop.watch(signals.get(), [&] {
    signalfd_siginfo caught{};
    if (::read(signals.get(), &caught, sizeof caught) <= 0) return;
    if (caught.ssi_signo == SIGTSTP) {
      terminal.reset();
      std::ignore = ::raise(SIGSTOP);
      terminal.emplace();
    } else if (caught.ssi_signo != SIGWINCH) {
      return quit.notify_all();
    }
    Terminal::draw(sample, history);
  });
  const auto on_key = !terminal->has_keys() ? nullptr : loop.watch(STDIN_FILENO, [&] {
    char key = 0;
    if (::read(STDIN_FILENO, &key, 1) <= 0 || key == 'q' || key == 'Q') quit.notify_all();
  });
  Threads sampling(loop);
  sampling.spawn([&] {
    for (Duration pause = std::min(interval, kBetweenTwoLooks);; pause = interval) {
      history.add(sample);
      Terminal::draw(sample, history);
      loop.sleep_for(pause);
      sample = sampler.take();
    }
  });
  quit.wait();
  return {};
}

}  // namespace

Result<void> top_command(Command& command) {
  Duration interval = watch::kUsualInterval;
  bool once = false;
  command.option("--interval", interval, "the time between looks (default: 2s)");
  command.flag("--once", once, "print one screen as plain text, as when the output is no terminal");
  command.parse();
  if (interval < kShortestInterval) command.wrong_usage("--interval must be at least 200ms");
  if (command.json()) command.wrong_usage("top has no --json, but status, pool and jobs have");
  once |= ::isatty(STDOUT_FILENO) == 0 || environment("TERM") == "dumb";

  const Descriptor signals =
      once ? Descriptor() : catch_signals({SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGTSTP, SIGWINCH});
  if (!once && !signals) return system_error("cannot watch for signals");
  return command.with_client([&](Client& client) -> Result<void> {
    watch::Sampler sampler = WICK_TRY(watch::Sampler::open(command.loop(), command.folder(), client));
    return once ? print_once(command.loop(), sampler)
                : watch_until_told(command.loop(), sampler, interval, signals);
  });
}

}  // namespace wick::cli
