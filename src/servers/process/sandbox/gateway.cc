#include "servers/process/sandbox/gateway.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <map>
#include <set>

#include "client/connect/text.h"
#include "client/service/calls_for_jobs.h"
#include "platform/encoding.h"
#include "servers/process/sandbox/relayed_service.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// More are refused. Left in the socket's queue, they would wait with no regard to their timeouts.
constexpr size_t kMaxConnections = 256;
// More wait for a turn, since each may bring a large reply.
constexpr size_t kMaxCalls = 64;
constexpr size_t kMaxPorts = 8;
constexpr Duration kPauseWithoutDescriptors = 100ms;
constexpr Duration kPatienceWithPorts = 1s;

using Header = GatewayStream::Header;

class LinuxGateway final : public Gateway {
 public:
  LinuxGateway(LinuxLoop& loop, int folder, std::string name, const Client& client,
               std::vector<Port> callable)
      : loop_(loop),
        folder_(folder),
        name_(std::move(name)),
        client_(client),
        callable_(std::move(callable)) {}
  ~LinuxGateway() override { unlinkat(folder_, name_.c_str(), 0); }

  Result<void> listen() {
    socket_ = Descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    fmt::format_to(address.sun_path, "/proc/self/fd/{}/{}", folder_, name_);
    WICK_TRY(must(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                  "make the gateway"));
    WICK_TRY(must(fchmodat(folder_, name_.c_str(), 0666, 0), "open the gateway to the job"));
    WICK_TRY(must(::listen(socket_.get(), SOMAXCONN), "listen at the gateway"));
    threads_.spawn([this] { accept_connections(); });
    return {};
  }

  bool may_serve() const override { return client_.login.run_pass != Capability{}; }

  void hold_callers(Instant deadline, const std::set<uint64_t>& spared) override {
    Threads holders(loop_);
    for (const auto& [key, host] : hosts_)
      holders.spawn([=, host = host] { host->hold_callers(deadline, spared); });
    hold_ = {deadline, spared};
    attendants_changed_.notify_all();
    attendants_changed_.wait_for([this] { return unheld_attendants_ == 0; }, deadline);
    holders.join();
    holds_callers_ = true;
  }

  void conclude(proto::Ending& ending) override {
    concluded_ = true;
    if (holds_callers_) {
      for (const auto& [key, host] : hosts_) host->stop();
      port_closed_.wait_for([this] { return hosts_.empty(); }, loop_.now() + kPatienceWithPorts);
    }
    ending.set_calls_in_doubt(calls_in_doubt_ > 0);
    // The program may have taken a port from the gateway with its own login.
    ending.set_replaced(told_of_replacement_ || !std::ranges::includes(attended_, taken_over_));
  }

 private:
  void accept_connections() {
    for (;; loop_.yield()) {
      loop_.wait_readable(socket_.get());
      Descriptor accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!accepted) {
        loop_.sleep_for(kPauseWithoutDescriptors);
        continue;
      }
      GatewayStream stream(loop_, std::move(accepted));
      Semaphore::Held place = connections_.try_acquire();
      if (!place) {
        std::ignore = stream.write_outcome(
            fail(Code::no_space, fmt::format("a job can have {} calls in progress", kMaxConnections)));
        continue;
      }
      threads_.spawn([this, place = std::move(place), stream = std::move(stream)]() mutable {
        if (const Result<void> ended = converse(stream); !ended)
          std::ignore = stream.write_outcome(fail(ended.error()));
      });
    }
  }

  // An error ends the connection.
  Result<void> converse(GatewayStream& stream) {
    for (;; loop_.yield()) {
      const Header header = WICK_TRY(stream.read_header());
      const std::vector<std::string>& words = header.words;
      if (words[0] == "call" && words.size() == 4) {
        WICK_TRY(relay_call(header, stream));
        continue;
      }
      WICK_TRY(stream.skip_payload(header));
      if (words[0] == "capability" && words.size() == 3) {
        WICK_TRY(stream.write_outcome(capability(words[1], words[2])));
      } else if (words[0] == "serve" && words.size() == 2) {
        return serve(words[1], stream);
      } else if (words[0] == "handle" && words.size() == 2) {
        const auto served = services_.find(words[1]);
        if (served == services_.end()) return fail(Code::not_found, "that port is not being served");
        return served->second->add_handler(stream);
      } else if (words[0] == "attend" && words.size() == 2) {
        return attend(words[1], stream);
      } else if (words[0] == "replaced" && words.size() == 1) {
        told_of_replacement_ = true;
        WICK_TRY(stream.write("ok"));
      } else {
        return fail(Code::invalid,
                    "the gateway knows `call`, `capability`, `serve`, `handle`, `attend` and `replaced`");
      }
    }
  }

  // For a port that the program serves with its own login, until it hangs up or has held its callers.
  Result<void> attend(const std::string& port, GatewayStream& stream) {
    if (attended_.size() < kMaxConnections) attended_.insert(port);
    ++unheld_attendants_;
    const Finally done([this] {
      --unheld_attendants_;
      attendants_changed_.notify_all();
    });
    Threads asking(loop_);
    asking.spawn([&] {
      attendants_changed_.wait_for([this] { return hold_.has_value(); });
      const int64_t milliseconds = std::max<int64_t>((hold_->first - loop_.now()) / 1ms, 0);
      std::ignore = stream.write("hold", fmt::format("{} {}", milliseconds, fmt::join(hold_->second, " ")));
    });
    std::ignore = stream.read_header();
    return {};
  }

  Result<void> relay_call(const Header& header, GatewayStream& stream) {
    uint32_t milliseconds = 0;
    const Result<void> timed = read_number(header.words[3], milliseconds);
    const Instant deadline = loop_.now() + milliseconds * 1ms;
    const Semaphore::Held turn = calls_.acquire(1, deadline);
    const Semaphore::Held memory = payload_bytes_.acquire(header.size, deadline);
    if (!timed || !turn || !memory) {
      WICK_TRY(stream.skip_payload(header));
      return stream.write_outcome(
          timed ? fail(Code::timeout, "the call was not sent, since the job has too many in progress")
                : fail(timed.error()));
    }
    std::string payload = WICK_TRY(stream.read_payload(header));
    Result<Bytes> reply = fail(Code::outcome_unknown, "the caller has gone");
    Threads calling(loop_);
    calling.spawn([&] { reply = call(header.words[1], header.words[2], std::move(payload), deadline); });
    Threads watching(loop_);
    watching.spawn([&] {
      stream.wait_for_hangup();
      calling.cancel();
    });
    calling.join();
    watching.cancel();
    return stream.write_outcome(reply);
  }

  Result<Bytes> call(std::string_view target, const std::string& operation_text, std::string payload,
                     Instant deadline) {
    const Capability capability = WICK_TRY(Capability::parse(target));
    uint16_t operation = 0;
    WICK_TRY(read_number(operation_text, operation));
    if (std::ranges::count(callable_, capability.port) == 0)
      return fail(Code::denied, "the job was not given this service; submit it with --call");
    if (concluded_) return fail(Code::fenced, "the command has exited");
    ++calls_in_doubt_;
    Result<Bytes> reply =
        call_handler_for_job(client_, capability, operation, Bytes(std::move(payload)), deadline);
    if (reply || reply.error().code != Code::outcome_unknown) --calls_in_doubt_;
    return reply;
  }

  Result<std::unique_ptr<UserService>> open(const std::string& key_text) const {
    if (client_.login.run_pass == Capability{})
      return fail(Code::denied, "only a job that was submitted with --service can serve");
    Secret key;
    if (!copy_exactly(from_hex(key_text).value_or(""), key))
      return fail(Code::invalid, "a service's key is 64 hex digits");
    return UserService::open(client_, key);
  }

  Result<Bytes> capability(const std::string& key, const std::string& object_text) const {
    uint64_t object = 0;
    WICK_TRY(read_number(object_text, object));
    const std::unique_ptr<UserService> host = WICK_TRY(open(key));
    return Bytes(WICK_TRY(host->capability(object)).text());
  }

  Result<void> serve(const std::string& key, GatewayStream& stream) {
    const std::shared_ptr<UserService> host = WICK_TRY(open(key));
    RelayedService service(loop_, *host);
    if (services_.size() == kMaxPorts)
      return fail(Code::no_space, fmt::format("a job can serve {} ports", kMaxPorts));
    if (!services_.emplace(key, &service).second)
      return fail(Code::exists, "the job already serves that port");
    hosts_[key] = host;
    bool is_answered = false;
    Threads watcher(loop_);
    {
      const Finally forget([&] {
        services_.erase(key);
        hosts_.erase(key);
        port_closed_.notify_all();
      });
      taken_over_.erase(host->port().text());
      WICK_TRY(stream.write("ok"));
      watcher.spawn([&] {
        std::ignore = stream.read_header();
        // Callers that are held go on waiting until the command has ended.
        if (!holds_callers_) return host->stop();
        is_answered = true;
        std::ignore = stream.write("ok");
      });
      const Result<void> served = host->serve(service);
      if (!served && served.error().code == Code::version_conflict) taken_over_.insert(host->port().text());
      WICK_TRY(served);
    }
    watcher.join();
    return is_answered ? Result<void>() : stream.write("ok");
  }

  LinuxLoop& loop_;
  int folder_;
  std::string name_;
  Client client_;
  std::vector<Port> callable_;
  Descriptor socket_;
  std::map<std::string, RelayedService*> services_;            // By key.
  std::map<std::string, std::shared_ptr<UserService>> hosts_;  // Theirs, which a waiter may keep.
  std::set<std::string> taken_over_;                           // The ports that a newer instance has.
  std::set<std::string> attended_;  // Those that the program has served with its own login.
  size_t unheld_attendants_ = 0;
  std::optional<std::pair<Instant, std::set<uint64_t>>> hold_;  // The arguments of `hold_callers`.
  Signal attendants_changed_{loop_};
  size_t calls_in_doubt_ = 0;  // In progress, or ended with no known outcome.
  bool told_of_replacement_ = false;
  bool holds_callers_ = false;
  bool concluded_ = false;
  Signal port_closed_{loop_};
  Semaphore connections_{loop_, kMaxConnections};
  Semaphore calls_{loop_, kMaxCalls};
  Semaphore payload_bytes_{loop_, 2 * kMaxPayloadSize};
  Threads threads_{loop_};
};

}  // namespace

Result<std::unique_ptr<Gateway>> make_linux_gateway(LinuxLoop& loop, int folder, std::string name,
                                                    const Client& client, std::vector<Port> callable) {
  auto gateway = std::make_unique<LinuxGateway>(loop, folder, std::move(name), client, std::move(callable));
  WICK_TRY(gateway->listen());
  return gateway;
}

}  // namespace wick::process
