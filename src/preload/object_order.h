// Lists a program's loaded objects as if this library had been loaded after all the others.
#pragma once

#include <link.h>

namespace wick::preload {

using ObjectVisitor = int (*)(dl_phdr_info*, size_t, void*);

inline bool is_own_object(const dl_phdr_info& object) {
  for (int index = 0; index < object.dlpi_phnum; ++index) {
    const ElfW(Phdr)& part = object.dlpi_phdr[index];
    if (part.p_type == PT_DYNAMIC)
      return object.dlpi_addr + part.p_vaddr == reinterpret_cast<ElfW(Addr)>(_DYNAMIC);
  }
  return false;
}

// `list` is the C library's `dl_iterate_phdr`.
inline int visit_own_object_last(int (*list)(ObjectVisitor, void*), ObjectVisitor visit, void* data) {
  struct Pass {
    ObjectVisitor visit;
    void* data;
    bool own;
  } pass{visit, data, false};
  const ObjectVisitor filter = [](dl_phdr_info* object, size_t size, void* untyped) {
    const Pass& wanted = *static_cast<Pass*>(untyped);
    return is_own_object(*object) == wanted.own ? wanted.visit(object, size, wanted.data) : 0;
  };
  if (const int stopped = list(filter, &pass)) return stopped;
  pass.own = true;
  return list(filter, &pass);
}

}  // namespace wick::preload
