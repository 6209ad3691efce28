#include "servers/storage/range_warrants.h"

#include "client/leases/permits.h"
#include "protocol/safety_times.h"
#include "servers/common/callers.h"

namespace wick::files {

RangeWarrants::RangeWarrants(ServerContext& context, Shelves& shelves, RangeTable& table)
    : context_(context),
      shelves_(shelves),
      table_(table),
      secret_(derive_secret(context.keys.derive("range keys"), "server", context.self)),
      use_timer_(context.loop(), [this] { count_use(); }) {
  Leases& leases = context.session.leases();
  leases.add_cache(*this);
  for (GroupId group = 0; group < kMostGroups; ++group) table_.set_lease_end(group, leases.ends(group));
}

// A shard may use the table for a moment longer, and no notice would reach it.
RangeWarrants::~RangeWarrants() {
  context_.session.leases().remove_cache(*this);
  table_.doubt_all();
}

RangeKey RangeWarrants::key_for(std::string_view purpose, std::string_view fields) const {
  return range_key_from(view_of(sha256(std::string(view_of(secret_)).append(purpose).append(fields))));
}

RangeKeys RangeWarrants::issue(const Capability& pass, const RangeTable::SavedFile& file) {
  std::string fields = file.capability.wire() + big_endian(file.size);
  fields.append(view_of(file.blob)).append(view_of(file.tag)).append(view_of(file.root));
  const RangeKeys keys{key_for("pass", pass.wire()), key_for("file", fields)};
  table_.add(keys, pass, file);
  warrant(keys, pass, file.capability);
  return keys;
}

void RangeWarrants::warrant(const RangeKeys& keys, const Capability& pass, const Capability& file) {
  const Permits& permits = context_.session.permits();
  // A verdict brings the removals that its group knows of, with no notice.
  if (std::exchange(removed_digest_, permits.removed.digest()) != permits.removed.digest())
    table_.doubt_all();
  if (permits.known(file)) table_.warrant_file(keys.file);
  const bool needs_verdict = !is_valid_by_its_hash(context_, pass);
  if (!permits.removed.contains(sequence_of(pass.object)) && (!needs_verdict || permits.known(pass)))
    table_.warrant_caller(keys.caller, needs_verdict);
  last_used_ = context_.loop().now();
  if (!use_timer_.running()) use_timer_.start(last_used_ + kHeartbeat);
}

void RangeWarrants::forget(uint64_t object, std::string_view name) {
  if (kind_of(object) == ObjectKind::removed_account) return table_.doubt_all();
  if (name.empty()) table_.doubt_object(object);
}

// A lease is renewed only while it is used, and a scrub gives way to reads. The shards' reads count for both.
void RangeWarrants::count_use() {
  const Instant now = context_.loop().now();
  Leases& leases = context_.session.leases();
  const RangeTable::Use use = table_.take_use();
  for (const ShelfPointer& shelf : shelves_.all()) shelf->client_reads += use.reads;
  for (GroupId group = 0; group < kMostGroups; ++group) {
    if ((use.groups >> group & 1) == 0 || leases.ends(group) <= now) continue;
    leases.use(group);
    last_used_ = now;
  }
  if (now < last_used_ + kCacheLease) use_timer_.start(now + kHeartbeat);
}

}  // namespace wick::files
