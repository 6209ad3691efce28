// A session opens its own kernel, so the linker sends `Kernel::open` here; see cmake/fuzz.cmake.
#include "fuzz/lying_kernel.h"

#include <algorithm>

namespace wick::fuzz {
namespace {

Lies* lies_for_next_kernel = nullptr;

class LyingKernel final : public Kernel {
 public:
  LyingKernel(std::unique_ptr<Kernel> real, Lies& lies) : real_(std::move(real)), lies_(lies) {}

  Result<Message> trans(const Capability& capability, Operation operation, Message request,
                        const CallOptions& options) override {
    Result<Message> reply = real_->trans(capability, operation, std::move(request), options);
    const auto method = std::ranges::find(all_methods(), operation, &Method::operation);
    if (method == all_methods().end()) return reply;
    const std::string& type = method->schema.output();
    if (reply) lies_.messages.learn(type, reply->body);
    Dice& dice = lies_.dice;
    if (lies_.left == 0 || !dice.one_in(2)) return reply;
    --lies_.left;
    if (dice.one_in(12))
      return fail(static_cast<Code>(1 + dice.below(std::to_underlying(Code::busy) - 1)), "a lie");
    Message lie = reply.value_or(Message());
    if (dice.one_in(lie.bulk.empty() ? 12 : 2)) {
      lie.bulk = Bytes(spoilt(std::string(lie.bulk.view())));
    } else if (dice.one_in(4)) {
      lie.body = spoilt(std::move(lie.body));
    } else {
      lie.body =
          dice.one_in(4) ? lies_.messages.make(type, dice) : lies_.messages.spoil(type, lie.body, dice);
    }
    return lie;
  }

  Loop& loop() override { return real_->loop(); }
  Address address() const override { return real_->address(); }
  std::unique_ptr<Listener> listen(const PortKey& key) override { return real_->listen(key); }
  void set_resolver(Resolver* resolver) override { real_->set_resolver(resolver); }
  void hint(const Port& port, Address address) override { real_->hint(port, address); }
  void warm(const Port& port) override { real_->warm(port); }
  void beckon(Address address, uint64_t token) override { real_->beckon(address, token); }
  void favour(std::vector<Address> peers) override { real_->favour(std::move(peers)); }
  void rely_on_clock(const Port& witness, Instant asked, Instant until) override {
    real_->rely_on_clock(witness, asked, until);
  }
  void settle_clock(const Request& request) override { real_->settle_clock(request); }
  bool verify_clock(Instant deadline) override { return real_->verify_clock(deadline); }

 private:
  std::string spoilt(std::string bytes) {
    Dice& dice = lies_.dice;
    if (bytes.empty() || dice.one_in(3)) {
      bytes.resize(dice.below(2 * bytes.size() + 64), 'x');
    } else {
      bytes[dice.below(bytes.size())] ^= static_cast<char>(1 << dice.below(8));
    }
    return bytes;
  }

  std::unique_ptr<Kernel> real_;
  Lies& lies_;
};

}  // namespace

using Opened = Result<std::unique_ptr<Kernel>>;
Opened open_real(Loop& loop, Address address, const KernelLimits& limits) asm("__real_" WICK_KERNEL_OPEN);
Opened open_wrapped(Loop& loop, Address address, const KernelLimits& limits) asm("__wrap_" WICK_KERNEL_OPEN);

Opened open_wrapped(Loop& loop, Address address, const KernelLimits& limits) {
  Opened kernel = open_real(loop, address, limits);
  if (!kernel || lies_for_next_kernel == nullptr) return kernel;
  return std::make_unique<LyingKernel>(std::move(*kernel), *std::exchange(lies_for_next_kernel, nullptr));
}

std::unique_ptr<Session> open_deceived_session(Loop& loop, const ClusterAddress& cluster, Lies& lies) {
  lies_for_next_kernel = &lies;
  auto session = Session::open(loop, cluster, {}).value();
  WICK_CHECK(lies_for_next_kernel == nullptr);
  return session;
}

}  // namespace wick::fuzz
