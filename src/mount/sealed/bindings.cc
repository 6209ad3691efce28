#include "mount/sealed/bindings.h"

#include "client/leases/output_gate.h"
#include "mount/fuse/lookups.h"
#include "mount/fuse/open_files.h"
#include "mount/sealed/bound_locks.h"
#include "mount/sealed/sealed_trees.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostBindings = 32;
// After this long the walk goes on through the job's own mount.
constexpr Duration kPatienceWithBinding = 250ms;
constexpr Duration kPatienceWithSandbox = 10s;

struct Attachment {
  explicit Attachment(Loop& loop) : changing(loop, 1) {}

  // The path of a mount that has been removed is "/".
  bool is_cut_off() const {
    std::array<char, 2> path = {};
    return mount &&
           readlink(fmt::format("/proc/self/fd/{}", mount.get()).c_str(), path.data(), path.size()) == 1;
  }

  Descriptor mount;
  Semaphore changing;
};

}  // namespace

// It also tells the job's prefetcher and trace what the job has had to ask for in the tree.
class Bindings::Binding final : public TreeUser {
 public:
  Binding(Bindings& all, InodeRef covered)
      : place(std::move(covered)),
        awaited_until(all.tree_.loop.now() + kPatienceWithBinding),
        attachment(std::make_shared<Attachment>(all.tree_.loop)),
        all_(all),
        tree_(all.tree_) {}
  ~Binding() override {
    if (shared) shared->remove_user(*this);
  }

  bool has_thread(pid_t own_id) const override {
    return !tree_.processes.folder()->device_of(own_id, "").empty();
  }

  void looked_up(const Inode& parent, const std::string& name, bool exists) override {
    if (const InodeRef own = own_inode(parent)) tree_.inputs.looked_up(*own, name, exists);
    all_.shed();
  }

  void listed(const Inode& directory, std::span<const Entry> page) override {
    const InodeRef own = own_inode(directory);
    if (!own) return;
    tree_.inputs.listed(*own);
    tree_.inputs.saw_entries(*own, page);
  }

  void reads(const Inode& file, uint64_t offset, size_t size) override {
    if (files_.size() >= AccessLog::kMostPaths) files_.clear();
    const auto [at, is_new] = files_.try_emplace(file.id);
    InodeRef& own = at->second;
    if (is_new) own = own_inode(file);
    if (!own) return;
    if (is_new && !tree_.inputs.opened(*own) && !is_large(own->entry.file())) fetch_siblings(tree_, *own);
    tree_.inputs.read(*own, {offset, offset + size});
  }

  bool takes_lock(fuse_req_t raw, pid_t own_id, const Inode& file, uint64_t owner, int how) override {
    const InodeRef own = own_inode(file);
    if (own)
      all_.locks_->set(std::make_unique<Request>(tree_.loop, tree_.processes, raw, own_id), own, owner, how);
    return own != nullptr;
  }

  void waited(Waits::Kind kind, const Inode& inode, Instant began) override {
    if (const InodeRef own = own_inode(inode); own && own->parent)
      tree_.waits.add_request(kind, Place{own->parent, own->entry.name}.path(), began, tree_.loop.now());
  }

  InodeRef place;
  Instant awaited_until;
  std::shared_ptr<SealedTree> shared;  // Null until the job may be using it.
  uint64_t missed_before = 0;
  std::shared_ptr<Attachment> attachment;

 private:
  // What the job's own mount would show there. Null if that is very deep.
  InodeRef own_inode(const Inode& inode) {
    std::vector<const Entry*> way;
    for (const Inode* at = &inode; at != shared->top().get(); at = at->parent.get()) {
      if (way.size() == kDeepestHinted) return nullptr;
      way.push_back(&at->entry);
    }
    InodeRef own = place;
    for (; !way.empty(); way.pop_back()) own = tree_.inodes.find_or_add(own, *way.back());
    return own;
  }

  Bindings& all_;
  Tree& tree_;
  std::unordered_map<uint64_t, InodeRef> files_;
};

Bindings::Bindings(Tree& tree, SealedTrees* shared, Order order)
    : tree_(tree),
      shared_(shared),
      order_(std::move(order)),
      locks_(std::make_unique<BoundLocks>(tree, order_)),
      settled_(tree.loop),
      threads_(tree.loop) {}

Bindings::~Bindings() {
  if (allowed_) OutputGate::of(tree_.client)->confirm_reads = nullptr;
}

void Bindings::allow(const std::string& directory) {
  const std::shared_ptr<OutputGate> gate = OutputGate::of(tree_.client);
  allowed_ = shared_ != nullptr && gate;
  directory_ = directory + '/';
  if (!allowed_) return;
  gate->confirm_reads = std::bind_front(&Bindings::confirm, this);
  // The caller starts the prefetcher before this thread runs.
  threads_.spawn([this] { tree_.inputs.rely_on_linux(std::bind_front(&SealedTrees::is_in_linux, shared_)); });
}

bool Bindings::sends_back(pid_t thread, const InodeRef& parent, const std::string& name) {
  if (!allowed_ || tree_.processes.is_sandbox_keeper(thread)) return false;
  unbind_if_changed(parent, name);
  if (tree_.inputs.is_lister(thread)) return false;
  if (!parent->entry.sealed) {
    const auto found = std::ranges::find_if(bindings_, [&](const auto& each) {
      return each->awaited_until != Instant() && each->place->parent == parent &&
             each->place->entry.name == name;
    });
    if (found != bindings_.end()) {
      const Instant& until = (*found)->awaited_until;
      settled_.wait_for([&] { return until == Instant(); }, until);
    }
    return false;
  }
  InodeRef top = parent;
  for (size_t depth = 0; depth < kDeepestHinted && top->parent && top->parent->entry.sealed; ++depth)
    top = top->parent;
  if (!top->parent || top->parent->entry.sealed || top->bound_mode || bindings_.size() == kMostBindings)
    return false;
  // Somebody would be inside for as long as the job runs.
  if (directory_.starts_with(Place{top->parent, top->entry.name}.path() + '/')) return false;
  top->bound_mode = top->entry.mode;
  threads_.spawn([this, &binding = *bindings_.emplace_back(std::make_unique<Binding>(*this, top))] {
    if (bind(binding)) ++tree_.loop.counter("sealed_trees_bound_total");
    binding.awaited_until = {};
    settled_.notify_all();
  });
  // Linux repeats a call only once, and an error for a name that it knows would take that from its users.
  return !parent->directory->children.contains(name) && sent_back_.insert(thread).second;
}

Result<void> Bindings::bind(Binding& binding) {
  const Client& client = tree_.client;
  const InodeRef place = binding.place;
  Entry top = place->entry;
  top.mode = *place->bound_mode;
  top.modified = WICK_TRY(client.session.name_cache().directory_time(client, top.capability)).value;
  std::shared_ptr<SealedTree> shared = top.capability.allows(kRead) ? shared_->tree_for(top) : nullptr;
  shed();
  if (!shared) return fail(Code::denied);
  WICK_TRY(shared->revocations().confirm(kNever, client.deadline()));
  TreeOrder order = {TreeOrder::Kind::bind, place->id, shared->top()->id};
  const std::string path = place->parent ? Place{place->parent, place->entry.name}.path() : "";
  if (path.empty() || path.size() > order.path.size()) return fail(Code::name_too_long);
  path.copy(order.path.data(), order.path.size(), 1);

  tree_.output_times.note_read(*place);
  binding.missed_before = shared->revocations().missed();
  shared->add_user(binding);
  binding.shared = std::move(shared);
  const Semaphore::Held turn = binding.attachment->changing.acquire();
  binding.attachment->mount = order_(order).value_or(Descriptor());
  return binding.attachment->mount ? Result<void>() : fail(Code::io);
}

void Bindings::unbind_each(const std::function<bool(const Inode&)>& is_wanted) {
  for (size_t index = 0; index < bindings_.size(); ++index) {  // NOLINT(modernize-loop-convert): it can grow.
    const Binding& binding = *bindings_[index];
    if (!is_wanted(*binding.place)) continue;
    Attachment& attachment = *binding.attachment;
    // The sandbox may be waiting for the caller's own lookup.
    const Semaphore::Held turn = attachment.changing.acquire(1, tree_.loop.now() + kPatienceWithSandbox);
    if (!turn || !attachment.mount) continue;
    Threads asking(tree_.loop);
    asking.spawn([&] {
      if (order_({TreeOrder::Kind::unbind, binding.place->id, binding.shared->top()->id}))
        attachment.mount = {};
    });
    asking.join(tree_.loop.now() + kPatienceWithSandbox);
  }
}

void Bindings::unbind(uint64_t number) {
  unbind_each([number](const Inode& place) { return place.number == number; });
}

void Bindings::unbind_if_changed(const InodeRef& parent, const std::string& name) {
  std::optional<InodeRef> present;
  unbind_each([&](const Inode& place) {
    const Inode* step = &place;
    while (step != nullptr && step->parent != parent) step = step->parent.get();
    if (step == nullptr || step->entry.name != name) return false;
    if (!present) present = find(tree_, parent, name).value_or(Found()).inode;
    return present->get() != step;
  });
}

// The mount may end while this waits.
Result<void> Bindings::confirm(Instant made, Instant deadline) {
  std::vector<std::tuple<std::shared_ptr<SealedTree>, uint64_t, std::shared_ptr<Attachment>>> used;
  for (const auto& binding : bindings_) {
    if (binding->shared) used.emplace_back(binding->shared, binding->missed_before, binding->attachment);
  }
  for (const auto& [shared, missed_before, attachment] : used) {
    if (!attachment->changing.acquire(1, deadline))
      return fail(Code::unavailable, "the sandbox does not answer");
    if (attachment->is_cut_off())
      return fail(Code::fenced, "a sealed tree was moved or replaced while it may have been inside");
    if (!shared->revocations().confirm(made, deadline)) return fail(Code::unavailable, "no server answers");
    if (shared->revocations().missed() != missed_before)
      return fail(
          Code::fenced,
          "its processor heard late of a revocation in a sealed tree, so it may have read what was revoked");
  }
  return {};
}

void Bindings::release_locks() { locks_->release_closed(); }

void Bindings::shed() {
  if (shared_->is_due_for_shedding()) threads_.spawn([this] { order_({TreeOrder::Kind::shed}); });
}

}  // namespace wick::mount
