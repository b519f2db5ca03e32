/* A part of the gate. A library that is loaded already has found the C library's calls, so this changes its
 * table of their addresses. */
#include "_gate.h"

#include <sys/mman.h>

static int replace(const struct dl_phdr_info *object, ElfW(Addr) slot, void *function) {
    size_t page_bytes = getpagesize();
    ElfW(Addr) page = slot & -page_bytes;
    bool is_sealed = segment_at(object, PT_GNU_RELRO, page + page_bytes - 1);
    if (is_sealed && mprotect((void *)page, page_bytes, PROT_READ | PROT_WRITE)) return errno;
    *(void **)slot = function;
    return is_sealed && mprotect((void *)page, page_bytes, PROT_READ) ? errno : 0;
}

typedef struct {
    object_test *test;
    const replacement *calls;
} plan;

static int patch(struct dl_phdr_info *object, size_t size, void *wanted) {
    const plan *its = wanted;
    if (!its->test(object)) return 0;
    ElfW(Addr) base = object->dlpi_addr, facts[DT_NUM] = {0};
    for (const ElfW(Phdr) *each = object->dlpi_phdr; each < object->dlpi_phdr + object->dlpi_phnum; each++)
        if (each->p_type == PT_DYNAMIC)
            for (const ElfW(Dyn) *fact = (void *)(base + each->p_vaddr); fact->d_tag; fact++)
                if (fact->d_tag < DT_NUM) facts[fact->d_tag] = fact->d_un.d_val;
#define TABLE(tag) ((void *)(facts[tag] + (facts[tag] < base ? base : 0))) /* only glibc has added the base */
    const ElfW(Sym) *symbols = TABLE(DT_SYMTAB);
    const char *names = TABLE(DT_STRTAB);
    const ElfW(Rela) *tables[] = {TABLE(DT_JMPREL), TABLE(DT_RELA)};
    size_t bytes[] = {facts[DT_PLTRELSZ], facts[DT_RELASZ]};
    int error = 0;
    for (int n = 0; n < 2; n++)
        for (const ElfW(Rela) *row = tables[n]; !error && row < tables[n] + bytes[n] / sizeof *row; row++) {
            const char *name = names + symbols[ELF64_R_SYM(row->r_info)].st_name;
            for (const replacement *call = its->calls; call->name; call++)
                if (!strcmp(name, call->name)) error = replace(object, base + row->r_offset, call->function);
        }
    return error;
}

/* In each library that passes the test. `calls` ends with one that has no name. */
int step_in(object_test *test, const replacement *calls) {
    return dl_iterate_phdr(patch, &(plan){test, calls});
}
