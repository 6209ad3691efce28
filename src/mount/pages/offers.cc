#include "mount/pages/offers.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace wick::mount {

using preload::OfferTable;

Offers::~Offers() {
  while (!links_.empty()) clear(links_.begin()->first);
  if (table_ != nullptr) {
    stores_->remove_table(*table_);
    munmap(table_, sizeof(OfferTable));
  }
  if (!folder_) return;
  unlinkat(folder_.get(), preload::kOfferTableName, 0);
  unlinkat(stores_->folder(), name_.c_str(), AT_REMOVEDIR);
}

Result<void> Offers::open(std::string name) {
  WICK_CHECK(stores_ != nullptr && !folder_);
  name_ = std::move(name);
  if (mkdirat(stores_->folder(), name_.c_str(), 0700) == 0)
    folder_ = Descriptor(openat(stores_->folder(), name_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder_ || fchmod(folder_.get(), 0755) != 0)
    return system_error("cannot make a job's folder of pages");
  return {};
}

// Its pages are reserved, since touching one that the system cannot give would kill the node.
Result<void> Offers::make_table() {
  const Descriptor file(openat(folder_.get(), preload::kOfferTableName, O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  void* memory = MAP_FAILED;
  if (file && fallocate(file.get(), 0, 0, sizeof(OfferTable)) == 0 && fchmod(file.get(), 0444) == 0)
    memory = mmap(nullptr, sizeof(OfferTable), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return system_error("cannot make a job's table of offers");
  table_ = static_cast<OfferTable*>(memory);
  stores_->add_table(*table_);
  return {};
}

void Offers::clear(size_t place) {
  const auto link = links_.extract(place);
  if (!link) return;
  mount::withdraw(table_->offers[place]);
  if (const auto store = link.mapped().store.lock()) store->remove_offer(table_->offers[place]);
  unlinkat(folder_.get(), std::to_string(link.mapped().inode).c_str(), 0);
}

void Offers::withdraw(uint64_t inode) {
  for (size_t probe = 0; probe < OfferTable::kProbes && !links_.empty(); ++probe) {
    const auto link = links_.find(OfferTable::place_of(inode, probe));
    if (link != links_.end() && link->second.inode == inode) clear(link->first);
  }
}

Result<void> Offers::offer(uint64_t inode, const files::OpenFile& file,
                           const std::shared_ptr<PageStore>& store) {
  if (table_ == nullptr) WICK_TRY(make_table());
  size_t place = OfferTable::place_of(inode, ++turn_ % OfferTable::kProbes);
  for (size_t probe = OfferTable::kProbes; probe-- > 0;) {
    const size_t each = OfferTable::place_of(inode, probe);
    if (table_->offers[each].inode == inode && links_.at(each).store.lock() == store) return {};
    if (table_->offers[each].inode == 0) place = each;
  }
  withdraw(inode);
  clear(place);
  if (linkat(stores_->folder(), store->name().c_str(), folder_.get(), std::to_string(inode).c_str(), 0) != 0)
    return system_error("cannot offer a store of pages");
  links_[place] = {inode, store};
  preload::Offer& offer = table_->offers[place];
  store->add_offer(offer);
  offer.size = file.size;
  offer.group = group_of(file.capability.object);
  offer.inode = inode;
  return {};
}

}  // namespace wick::mount
