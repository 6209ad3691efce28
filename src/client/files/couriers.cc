#include "client/files/couriers.h"

#include "client/files/hash_tree.h"
#include "client/files/leaf_hashes.h"
#include "client/locate/call_classes.h"
#include "client/locate/locator.h"
#include "client/locate/server_addresses.h"
#include "kernel/server_list.h"
#include "platform/crossing.h"

namespace wick::files {
namespace {

constexpr size_t kMostCouriers = 4;
// A transfer smaller than this ends before a courier would have opened its channel.
constexpr size_t kLeastWorthACourier = 1 << 20;
constexpr Duration kCountersPeriod = 100ms;
// It is less than any race's patience.
constexpr Duration kTurnsPeriod = 10ms;

// The half of a courier that lives on its own loop. The node's locator finds ports for it.
class FarKernel final : public Resolver, public kernel::ServerList {
 public:
  FarKernel(LoopSet& loops, Crossing& home, Session& session, std::map<Port, Instant>& turns,
            std::unique_ptr<Kernel> kernel)
      : loops_(loops),
        home_(home),
        locator_(session.locator()),
        home_loop_(session.loop()),
        turns_(turns),
        kernel_(std::move(kernel)),
        counters_timer_(kernel_->loop(), [this] { report_counters(); }),
        turns_timer_(kernel_->loop(), [this] { report_turns(); }) {
    kernel_->set_resolver(this);
  }

  Kernel& kernel() { return *kernel_; }

  Result<Message> trans(const Capability& capability, Operation operation, Message request,
                        const CallOptions& options, const std::optional<Capability>& pass,
                        std::vector<Address> servers) {
    servers_ = std::move(servers);
    const auto shown = passes_.emplace(options.to.value_or(capability.port), pass);
    const Finally ended([&] {
      passes_.erase(shown);
      report_counters_soon();
    });
    if (options.stretch_until > options.deadline || !request.bulk.empty()) report_turns_soon();
    return kernel_->trans(capability, operation, std::move(request), options);
  }

  Result<Couriers::Hashed> read_range(const kernel::RangeRequest& request, std::optional<Address> address) {
    const Result<kernel::RangeBytes> answer = kernel::Ranges::of(*kernel_)->read_range(request);
    report_counters_soon();
    if (answer) return Couriers::Hashed{*answer, leaf_hashes_of(answer->bulk)};
    if (answer.error().code == Code::unavailable) {
      if (address) kernel_->hint(request.port, *address);
      kernel_->warm(request.port);
    }
    return fail(answer.error());
  }

 private:
  Result<std::vector<Address>> resolve(const Port& port, bool stale, Instant deadline) override {
    return home_.call(
        [&locator = locator_, port, stale, deadline] { return locator.resolve(port, stale, deadline); });
  }
  std::span<const Address> servers() const override { return servers_; }
  const Capability* pass_for(const Port& port) const override {
    const auto found = passes_.find(port);
    return found != passes_.end() && found->second ? &*found->second : nullptr;
  }
  std::optional<Urgency> class_of(const Capability& capability, Operation operation,
                                  const Capability* pass) const override {
    return class_of_call(capability, operation, pass);
  }

  void report_counters_soon() {
    if (!counters_timer_.running()) counters_timer_.start(kernel_->loop().now() + kCountersPeriod);
  }

  void report_counters() {
    std::vector<std::pair<std::string, int64_t>> rises;
    for (const auto& [name, value] : kernel_->loop().counters()) {
      if (value != 0 && name.ends_with("_total"))
        rises.emplace_back(name, std::exchange(kernel_->loop().counter(name), 0));
    }
    loops_.post(0, [&loop = home_loop_, rises = std::move(rises)] {
      for (const auto& [name, rise] : rises) loop.counter(name) += rise;
    });
  }

  void report_turns_soon() {
    if (!turns_timer_.running()) turns_timer_.start(kernel_->loop().now() + kTurnsPeriod);
  }

  void report_turns() {
    for (auto call = passes_.begin(); call != passes_.end(); call = passes_.upper_bound(call->first)) {
      report_turns_soon();
      const Instant until = kernel::Ranges::of(*kernel_)->takes_turns_until(call->first);
      if (until < kernel_->loop().now()) continue;
      loops_.post(
          0, [&turns = turns_, port = call->first, until] { turns[port] = std::max(turns[port], until); });
    }
  }

  LoopSet& loops_;
  Crossing& home_;
  Locator& locator_;  // This and the next two are for use on the node's loop.
  Loop& home_loop_;
  std::map<Port, Instant>& turns_;
  std::multimap<Port, std::optional<Capability>> passes_;  // For each call in progress.
  std::vector<Address> servers_;
  std::unique_ptr<Kernel> kernel_;
  Timer counters_timer_;
  Timer turns_timer_;
};

}  // namespace

// Passes calls and hints to the courier's loop. Everything else goes to the node's own kernel.
class Couriers::Courier final : public Kernel {
 public:
  Courier(Session& session, LoopSet& loops, size_t index, std::map<Port, Instant>& turns,
          std::unique_ptr<Kernel> kernel)
      : session_(session),
        loops_(loops),
        index_(index),
        out_(loops, 0, index),
        home_(loops, index, 0),
        far_(std::in_place, loops, home_, session, turns, std::move(kernel)) {}

  Result<Message> trans(const Capability& capability, Operation operation, Message request,
                        const CallOptions& options) override {
    const Capability* shown = session_.locator().pass_for(options.to.value_or(capability.port));
    const std::optional<Capability> pass = shown != nullptr ? std::optional(*shown) : std::nullopt;
    std::vector<Address> servers = server_addresses(*session_.locator().known());
    ++loop().counter("file_courier_calls_total");
    return out_.call([=, this, request = std::move(request), servers = std::move(servers)]() mutable {
      return far_->trans(capability, operation, std::move(request), options, pass, std::move(servers));
    });
  }
  Result<Hashed> read_range(const kernel::RangeRequest& request, std::optional<Address> address) {
    ++loop().counter("file_courier_ranges_total");
    return out_.call([=, this] { return far_->read_range(request, address); });
  }
  void hint(const Port& port, Address address) override {
    loops_.post(index_, [=, this] { far_->kernel().hint(port, address); });
  }

  // On the courier's loop.
  void end() {
    out_.end_all();
    far_.reset();
  }

  Loop& loop() override { return session_.loop(); }
  Address address() const override { return own().address(); }
  std::unique_ptr<Listener> listen(const PortKey& key) override { return own().listen(key); }
  void set_resolver(Resolver* resolver) override { own().set_resolver(resolver); }
  void warm(const Port& port) override { own().warm(port); }
  void beckon(Address address, uint64_t token) override { own().beckon(address, token); }
  void favour(std::vector<Address> peers) override { own().favour(std::move(peers)); }
  void rely_on_clock(const Port& witness, Instant asked, Instant until) override {
    own().rely_on_clock(witness, asked, until);
  }
  void settle_clock(const Request& request) override { own().settle_clock(request); }
  bool verify_clock(Instant deadline) override { return own().verify_clock(deadline); }

 private:
  Kernel& own() const { return session_.kernel(); }

  Session& session_;
  LoopSet& loops_;
  size_t index_;
  Crossing out_;
  Crossing home_;
  std::optional<FarKernel> far_;
};

Couriers::Couriers(Session& session) : session_(session) {}

Couriers::~Couriers() {
  if (!loops_) return;
  session_.locator().on_move(nullptr);
  loops_->stop([this](size_t index) { couriers_[index - 1]->end(); });
}

void Couriers::allow(size_t cores, LoopSet::Maker make_loops) {
  WICK_CHECK(!loops_);
  count_ = std::min(kMostCouriers, cores / 2);
  make_loops_ = std::move(make_loops);
}

Kernel& Couriers::kernel_for(size_t lane, size_t bytes, size_t expected) {
  if (count_ == 0 || bytes <= kHashOnLoopBytes || expected <= kLeastWorthACourier) return session_.kernel();
  // Couriers only add speed, so a node that has run out of descriptors does without them.
  if (!loops_ && !start()) return session_.kernel();
  return *couriers_[lane % count_];
}

Instant Couriers::takes_turns_until(const Port& port) {
  kernel::Ranges* own = kernel::Ranges::of(session_.kernel());
  const auto told = turns_.find(port);
  return std::max(own != nullptr ? own->takes_turns_until(port) : Instant::min(),
                  told != turns_.end() ? told->second : Instant::min());
}

Result<Couriers::Hashed> Couriers::read_range(const kernel::RangeRequest& request,
                                              std::optional<Address> address) {
  if (count_ == 0 || (!loops_ && !start())) return fail(Code::unavailable);
  // There are many peers, so each has a channel to only one.
  return couriers_[(address ? std::hash<Port>()(request.port) : ranges_read_++) % count_]->read_range(
      request, address);
}

Result<void> Couriers::start() {
  std::unique_ptr<LoopSet> loops = WICK_TRY(make_loops_(1 + count_));
  std::vector<std::unique_ptr<Courier>> couriers;
  for (size_t index = 1; index <= count_; ++index) {
    auto kernel = WICK_TRY(Kernel::open(loops->loop(index), {session_.kernel().address().ip, 0}));
    if (kernel::Ranges* own = kernel::Ranges::of(session_.kernel()))
      own->share_way_in(*kernel, std::bind_front(&LoopSet::post, loops.get(), index));
    couriers.push_back(std::make_unique<Courier>(session_, *loops, index, turns_, std::move(kernel)));
  }
  loops_ = std::move(loops);
  couriers_ = std::move(couriers);
  loops_->start();
  session_.locator().on_move([this](const Port& port, Address address) {
    for (const auto& courier : couriers_) courier->hint(port, address);
  });
  return {};
}

}  // namespace wick::files
