// Finds the function that a program would have called if this library were not there.
//
// `dlsym(RTLD_NEXT)` does the same, but before glibc 2.34 it is in a library that a program may not have
// loaded. So this reads the dynamic linker's tables itself. It takes no lock and allocates nothing.
#pragma once

#include <link.h>

#include <cstdint>
#include <string_view>

namespace wick::preload {

// The functions that one loaded object defines.
class SymbolTable {
 public:
  explicit SymbolTable(const link_map& object) : base_(object.l_addr) {
    for (const ElfW(Dyn)* entry = object.l_ld; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_SYMTAB) point(symbols_, *entry);
      if (entry->d_tag == DT_STRTAB) point(names_, *entry);
      if (entry->d_tag == DT_VERSYM) point(versions_, *entry);
      if (entry->d_tag == DT_GNU_HASH) point(gnu_hash_, *entry);
      if (entry->d_tag == DT_HASH) point(old_hash_, *entry);
    }
  }

  // Its default version, or null.
  void* find(std::string_view name) const {
    if (gnu_hash_ != nullptr) return find_by_hash(name);
    const uint32_t count = old_hash_ == nullptr ? 0 : old_hash_[1];
    for (uint32_t index = 0; index < count; ++index) {
      if (void* function = match(index, name)) return function;
    }
    return nullptr;
  }

 private:
  // The dynamic linker has added the base to these addresses, unless the section is read-only.
  template <typename Table>
  void point(const Table*& table, const ElfW(Dyn) & entry) const {
    const ElfW(Addr) address = entry.d_un.d_ptr;
    table = reinterpret_cast<const Table*>(address < base_ ? address + base_ : address);  // NOLINT
  }

  // The table is four counts, a Bloom filter, the buckets, and the chains. An odd hash ends a chain.
  void* find_by_hash(std::string_view name) const {
    uint32_t hash = 5381;
    for (const char letter : name) hash = hash * 33 + static_cast<uint8_t>(letter);
    const uint32_t bucket_count = gnu_hash_[0];
    const uint32_t first_symbol = gnu_hash_[1];
    const uint32_t* buckets = gnu_hash_ + 4 + gnu_hash_[2] * (sizeof(ElfW(Addr)) / sizeof(uint32_t));
    if (bucket_count == 0) return nullptr;
    for (uint32_t index = buckets[hash % bucket_count]; index != 0; ++index) {
      const uint32_t link = buckets[bucket_count + index - first_symbol];
      if (void* function = (link | 1) == (hash | 1) ? match(index, name) : nullptr) return function;
      if ((link & 1) != 0) break;
    }
    return nullptr;
  }

  void* match(uint32_t index, std::string_view name) const {
    constexpr uint16_t kOldVersion = 0x8000;
    const ElfW(Sym)& symbol = symbols_[index];
    if (symbol.st_shndx == SHN_UNDEF || ELF64_ST_TYPE(symbol.st_info) != STT_FUNC ||
        (versions_ != nullptr && (versions_[index] & kOldVersion) != 0) || name != names_ + symbol.st_name) {
      return nullptr;
    }
    return reinterpret_cast<void*>(base_ + symbol.st_value);  // NOLINT(performance-no-int-to-ptr)
  }

  ElfW(Addr) base_;
  const ElfW(Sym) * symbols_ = nullptr;
  const char* names_ = nullptr;
  const uint16_t* versions_ = nullptr;
  const uint32_t* gnu_hash_ = nullptr;
  const uint32_t* old_hash_ = nullptr;
};

// Null if no object that was loaded after this library has it.
inline void* next_symbol(std::string_view name) {
  const link_map* object = _r_debug.r_map;
  while (object->l_ld != _DYNAMIC) object = object->l_next;
  while ((object = object->l_next) != nullptr) {
    if (void* function = SymbolTable(*object).find(name)) return function;
  }
  return nullptr;
}

// The C library's own function, whatever other libraries put in its place.
inline void* c_library_symbol(std::string_view name) {
  for (const link_map* object = _r_debug.r_map; object != nullptr; object = object->l_next) {
    const SymbolTable symbols(*object);
    if (symbols.find("gnu_get_libc_version") != nullptr) return symbols.find(name);
  }
  return nullptr;
}

}  // namespace wick::preload
