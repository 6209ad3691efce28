#include "servers/process/sandbox/gateway.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <map>

#include "client/connect/text.h"
#include "client/service/calls_for_jobs.h"
#include "platform/encoding.h"
#include "servers/process/sandbox/relayed_service.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// More wait in the socket's queue.
constexpr size_t kMaxConnections = 64;
constexpr size_t kMaxPorts = 8;
constexpr Duration kPauseWithoutDescriptors = 100ms;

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

 private:
  void accept_connections() {
    for (;;) {
      Semaphore::Held place = connections_.acquire();
      loop_.wait_readable(socket_.get());
      Descriptor accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!accepted) {
        loop_.sleep_for(kPauseWithoutDescriptors);
        continue;
      }
      threads_.spawn(
          [this, place = std::move(place), stream = GatewayStream(loop_, std::move(accepted))]() mutable {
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
      const Semaphore::Held memory = payload_bytes_.acquire(header.size);
      std::string payload = WICK_TRY(stream.read_payload(header));
      if (words[0] == "call" && words.size() == 4) {
        WICK_TRY(stream.write_outcome(call(words[1], words[2], words[3], std::move(payload))));
      } else if (words[0] == "capability" && words.size() == 3) {
        WICK_TRY(stream.write_outcome(capability(words[1], words[2])));
      } else if (words[0] == "serve" && words.size() == 2) {
        return serve(words[1], stream);
      } else if (words[0] == "handle" && words.size() == 2) {
        const auto served = services_.find(words[1]);
        if (served == services_.end()) return fail(Code::not_found, "that port is not being served");
        return served->second->add_handler(stream);
      } else {
        return fail(Code::invalid, "the gateway knows `call`, `capability`, `serve` and `handle`");
      }
    }
  }

  Result<Bytes> call(std::string_view target, const std::string& operation_text,
                     const std::string& milliseconds_text, std::string payload) {
    const Capability capability = WICK_TRY(Capability::parse(target));
    uint16_t operation = 0;
    uint32_t milliseconds = 0;
    WICK_TRY(read_number(operation_text, operation));
    WICK_TRY(read_number(milliseconds_text, milliseconds));
    if (std::ranges::count(callable_, capability.port) == 0)
      return fail(Code::denied, "the job was not given this service; submit it with --call");
    return call_handler_for_job(client_, capability, operation, Bytes(std::move(payload)),
                                loop_.now() + milliseconds * 1ms);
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
    const std::unique_ptr<UserService> host = WICK_TRY(open(key));
    RelayedService service(loop_, *host);
    if (services_.size() == kMaxPorts)
      return fail(Code::no_space, fmt::format("a job can serve {} ports", kMaxPorts));
    if (!services_.emplace(key, &service).second)
      return fail(Code::exists, "the job already serves that port");
    const Finally forget([&] { services_.erase(key); });
    WICK_TRY(stream.write("ok"));
    {
      Threads watcher(loop_);
      watcher.spawn([&] {
        std::ignore = stream.read_header();
        host->stop();
      });
      WICK_TRY(host->serve(service));
    }
    return stream.write("ok");
  }

  LinuxLoop& loop_;
  int folder_;
  std::string name_;
  Client client_;
  std::vector<Port> callable_;
  Descriptor socket_;
  std::map<std::string, RelayedService*> services_;  // By key.
  Semaphore connections_{loop_, kMaxConnections};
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
