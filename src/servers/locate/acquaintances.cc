#include "servers/locate/acquaintances.h"

#include "client/files/sha256.h"
#include "client/locate/locator.h"
#include "platform/encoding.h"

namespace wick::locate {
namespace {

// It holds a size (4), an `Acquaintances` of that size, and the SHA-256 of that. Older bytes may follow.
constexpr std::string_view kFileName = "acquaintances";
constexpr size_t kMostKnown = 8192;
// The rest is for watchers, so that a crowd of short commands cannot keep them out.
constexpr size_t kRoomForAskers = kMostKnown / 4 * 3;
constexpr size_t kMostFileBytes = 32 * kMostKnown;
constexpr int kSampleSize = 8;
constexpr Duration kWatcherLife = 10min;
// By then a session has either ended or begun to watch.
constexpr Duration kAskerLife = 5s;
constexpr Duration kTrialAfter = 3s;
// A crowd asks too often for the watchers to be counted each time.
constexpr Duration kCountLife = 1s;
constexpr Duration kLongestWait = 2min;
// A watch is renewed within this time of its answer.
constexpr Duration kTimeToRenew = 2s;
constexpr Duration kSaveGap = 100ms;
// Where another server has stayed, sessions have heard of the move from it by then.
constexpr Duration kFirstBeckonGap = 500ms;
constexpr int kQuickBeckons = 10;
constexpr int kQuickBeckonsWhenLost = 4 * kQuickBeckons;
constexpr Duration kLaterBeckonGap = 3s;

}  // namespace

Acquaintances::Acquaintances(const ServerContext& context)
    : context_(context), changed_(context.loop()), threads_(context.loop()) {
  threads_.spawn([this] {
    std::ignore = load();
    threads_.spawn([this] { keep_beckoning(); });
    keep_saved();
  });
}

Duration Acquaintances::on_query(Address from, const proto::MapQuery& query) {
  const Duration wait = std::min<Duration>(std::chrono::milliseconds(query.wait_ms()), kLongestWait);
  if (query.token() == 0 || from == context_.kernel().address()) return wait;
  proto::Acquaintance record;
  record.set_address(from.packed());
  record.set_token(query.token());
  record.set_watches(query.wait_ms() > 0);
  Known* known = note(record);
  if (known == nullptr) return wait;
  // A server without a roster gives no map, so the session still does not know where it is.
  if (context_.session.locator().known()->version() > 0) known->record.set_left_behind(false);
  if (!record.watches()) return wait;
  const Instant now = context_.loop().now();
  known->first_watch = std::min(known->first_watch, now);
  known->lasted = now - known->first_watch;
  known->watching_until = now + wait + kTimeToRenew;
  return wait;
}

Instant Acquaintances::next_trial(uint64_t token) const {
  const auto found = known_.find(token);
  if (found == known_.end()) return kNever;
  const Known& known = found->second;
  if (known.first_watch == kNever || known.lasted >= kTrialAfter) return kNever;
  const Instant now = context_.loop().now();
  return (now < known.first_watch + kTrialAfter ? known.first_watch : now) + kTrialAfter;
}

bool Acquaintances::put_on_trial(uint64_t token) {
  if (next_trial(token) == kNever || !needs_trials()) return false;
  known_.at(token).watching_until = context_.loop().now() + kTimeToRenew;
  return true;
}

// They fill the sample, and show what a crowded table can drop.
bool Acquaintances::needs_trials() {
  if (known_.size() >= kRoomForAskers) return true;
  const Instant now = context_.loop().now();
  if (now < no_trials_until_) return false;
  const auto lasts = [](const Known* known) { return known->lasted >= kTrialAfter; };
  if (std::ranges::count_if(watchers(), lasts) < kSampleSize) return true;
  no_trials_until_ = now + kCountLife;
  return false;
}

// Null if there is no room.
Acquaintances::Known* Acquaintances::note(const proto::Acquaintance& record) {
  const Instant now = context_.loop().now();
  const size_t room = record.watches() ? kMostKnown : kRoomForAskers;
  if (known_.size() >= room && !known_.contains(record.token())) return nullptr;
  const auto [entry, added] = known_.try_emplace(record.token(), Known{record, now});
  Known& known = entry->second;
  const bool begins_to_watch = record.watches() && (added || !known.record.watches());
  if (added || begins_to_watch || known.record.address() != record.address()) {
    unsaved_ = true;
    has_new_watcher_ |= begins_to_watch;
    changed_.notify_all();
  }
  known.record.set_address(record.address());
  if (record.watches()) known.record.set_watches(true);
  const bool lasts = record.watches() || record.left_behind();
  known.expires = std::max(known.expires, now + (lasts ? kWatcherLife : kAskerLife));
  return &known;
}

std::vector<const Acquaintances::Known*> Acquaintances::watchers() const {
  const auto map = context_.session.locator().known();
  std::vector<const Known*> watchers;
  for (const auto& [token, known] : known_) {
    // A server would move with the rest.
    if (context_.loop().now() < known.watching_until &&
        std::ranges::count(map->servers(), known.record.address(), &proto::ServerRecord::address) == 0)
      watchers.push_back(&known);
  }
  return watchers;
}

proto::Acquaintances Acquaintances::sample() const {
  std::vector<const Known*> all = watchers();
  const auto chosen = all.begin() + std::min<ptrdiff_t>(kSampleSize, std::ssize(all));
  std::ranges::partial_sort(all, chosen, std::greater(), [](const Known* known) {
    return std::pair(Locator::is_nodes_token(known->record.token()), known->lasted);
  });
  proto::Acquaintances few;
  for (auto each = all.begin(); each != chosen; ++each) *few.add_all() = (*each)->record;
  return few;
}

void Acquaintances::add(const proto::Acquaintances& sample) {
  for (proto::Acquaintance record : sample.all()) {
    record.set_left_behind(false);
    note(record);
  }
}

Result<void> Acquaintances::load() {
  const std::vector<std::string> names = WICK_TRY(context_.disk.list(""));
  if (std::ranges::count(names, kFileName) == 0) return {};
  const auto file = WICK_TRY(context_.disk.open_file(kFileName));
  const Bytes bytes = WICK_TRY(file->read(0, std::min<uint64_t>(file->size(), kMostFileBytes)));
  std::string_view rest = bytes.view();
  const size_t size = take_big_endian<uint32_t>(rest).value_or(0);
  const std::string body(rest.substr(0, size));
  proto::Acquaintances saved;
  if (!rest.substr(body.size()).starts_with(view_of(files::sha256(body))) || !saved.ParseFromString(body))
    return fail(Code::corrupt);
  for (proto::Acquaintance& record : *saved.mutable_all()) {
    if (saved.server_address() != context_.kernel().address().packed()) record.set_left_behind(true);
    if (!known_.contains(record.token())) note(record);
  }
  return {};
}

Result<void> Acquaintances::save(bool sync) {
  proto::Acquaintances saved;
  saved.set_server_address(context_.kernel().address().packed());
  for (const auto& [token, known] : known_) *saved.add_all() = known.record;
  const std::string body = saved.SerializeAsString();
  std::string bytes = big_endian(static_cast<uint32_t>(body.size())) + body;
  bytes += view_of(files::sha256(body));
  if (!file_) file_ = WICK_TRY(context_.disk.open_file(kFileName));
  return file_->write(0, std::array{Bytes(std::move(bytes))}, sync);
}

// A short command is not worth a sync, since it would not outlive a power cut.
void Acquaintances::keep_saved() {
  Loop& loop = context_.loop();
  for (;; loop.sleep_for(kSaveGap)) {
    changed_.wait_for([&] { return unsaved_; }, known_.empty() ? kNever : loop.now() + kAskerLife);
    const bool crowded = known_.size() >= kRoomForAskers;
    const auto is_dispensable = [&](const auto& each) {
      const Known& known = each.second;
      const bool has_ended = known.lasted < kTrialAfter && known.watching_until <= loop.now();
      return known.expires <= loop.now() || (crowded && has_ended && !known.record.left_behind());
    };
    unsaved_ |= std::erase_if(known_, is_dispensable) > 0;
    if (!std::exchange(unsaved_, false) || save(std::exchange(has_new_watcher_, false))) continue;
    file_.reset();
    unsaved_ = has_new_watcher_ = true;
    loop.sleep_for(kAskerLife);
  }
}

// A session that knows this address ignores the packet, so nothing says when to stop early.
void Acquaintances::keep_beckoning() {
  Loop& loop = context_.loop();
  const Instant end = loop.now() + kWatcherLife;
  for (int round = 0; loop.now() < end; ++round) {
    // One that has no roster depends on a session's rumours, and the first of those may all be out of date.
    const bool is_lost = context_.session.locator().known()->version() == 0;
    loop.sleep_for(round < (is_lost ? kQuickBeckonsWhenLost : kQuickBeckons) ? kFirstBeckonGap
                                                                             : kLaterBeckonGap);
    for (const auto& [token, known] : known_) {
      if (known.record.left_behind())
        context_.kernel().beckon(Address::unpack(known.record.address()), token);
    }
  }
  for (auto& [token, known] : known_) known.record.set_left_behind(false);
}

}  // namespace wick::locate
