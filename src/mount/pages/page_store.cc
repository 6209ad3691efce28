#include "mount/pages/page_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <ranges>

namespace wick::mount {
namespace {

using files::kChunkSize;
using files::Leaves;

static_assert(files::kLeafSize == preload::kPageSize && kChunkSize == preload::kLargestUnoffered);
// A chunk's leaves are written as they are, for the bits of its pages.
static_assert(std::endian::native == std::endian::little);

uint64_t size_of_bits(uint64_t size) { return files::TreeShape(size).count(0) * sizeof(Leaves); }

}  // namespace

void withdraw(preload::Offer& offer) {
  offer.inode = 0;
  ++offer.changes;
}

Result<std::shared_ptr<PageStore>> PageStore::create(int folder, std::string name, uint64_t size,
                                                     int64_t& all_bytes,
                                                     std::function<bool(const PageStore&)> admits) {
  Descriptor file(openat(folder, name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return system_error("cannot make a store of pages");
  std::shared_ptr<PageStore> store(
      new PageStore(folder, std::move(name), std::move(file), size, all_bytes, std::move(admits)));
  if (fchmod(store->file_.get(), 0444) != 0 ||
      ftruncate(store->file_.get(), static_cast<off_t>(preload::bits_at(size) + size_of_bits(size))) != 0)
    return system_error("cannot make a store of pages");
  return store;
}

PageStore::~PageStore() {
  if (file_) close();
}

Descriptor PageStore::close() {
  withdraw_offers();
  leaves_.clear();
  count(-pages_);
  unlinkat(folder_, name_.c_str(), 0);
  return std::exchange(file_, Descriptor());
}

void PageStore::withdraw_offers() {
  for (preload::Offer* offer : std::exchange(offers_, {})) withdraw(*offer);
}

void PageStore::count(int64_t pages) {
  pages_ += pages;
  all_bytes_ += pages * static_cast<int64_t>(files::kLeafSize);
}

bool PageStore::write_bits(uint64_t chunk, Leaves leaves) {
  const auto at = static_cast<off_t>(preload::bits_at(size_) + chunk * sizeof leaves);
  return pwrite(file_.get(), &leaves, sizeof leaves, at) == sizeof leaves;
}

void PageStore::punch(uint64_t chunk) {
  const uint64_t begin = chunk * kChunkSize;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(begin),
            static_cast<off_t>(std::min<uint64_t>(kChunkSize, preload::bits_at(size_) - begin)));
}

bool PageStore::add(uint64_t offset, std::string_view bytes) {
  const uint64_t chunk = offset / kChunkSize;
  const uint64_t end = offset + bytes.size();
  WICK_CHECK(offset % files::kLeafSize == 0 && (end % files::kLeafSize == 0 || end == size_));
  WICK_CHECK(end <= std::min(size_, (chunk + 1) * kChunkSize));
  if (!admits_(*this)) return false;
  const Leaves had = leaves_.contains(chunk) ? leaves_.at(chunk) : 0;
  const Leaves has = had | files::leaves_of(offset % kChunkSize, bytes.size());
  if (has == had) return true;
  if (pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes) ||
      !write_bits(chunk, has)) {
    if (had == 0) punch(chunk);
    return false;
  }
  leaves_[chunk] = has;
  count(std::popcount(has & ~had));
  return true;
}

void PageStore::copy(uint64_t offset, std::span<char> out) const {
  WICK_CHECK(pread(file_.get(), out.data(), out.size(), static_cast<off_t>(offset)) == std::ssize(out));
}

void PageStore::remove(uint64_t chunk) {
  const auto found = leaves_.find(chunk);
  if (found == leaves_.end()) return;
  count(-std::popcount(found->second));
  leaves_.erase(found);
  WICK_CHECK(write_bits(chunk, 0));
  for (preload::Offer* offer : offers_) ++offer->changes;
  punch(chunk);
}

std::vector<uint64_t> PageStore::chunks() const {
  const auto all = leaves_ | std::views::keys;
  return {all.begin(), all.end()};
}

bool PageStore::is_swollen() const {
  struct stat file{};
  return fstat(file_.get(), &file) == 0 &&
         std::cmp_greater(file.st_blocks * 512,
                          pages_ * files::kLeafSize + size_of_bits(size_) + 4 * kChunkSize);
}

}  // namespace wick::mount
