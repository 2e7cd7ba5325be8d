package engine

import (
	"debug/elf"
	"encoding/binary"
)

// A stub is a shared library for x86-64 that does nothing. Each of its symbols is a function that returns 0.
// It has symbols or versions, and not both, since a loader would want to know which symbol has which.
type stub struct {
	name              string
	versions, symbols []string
}

const (
	returnZero = "\x31\xc0\xc3"
	// The file begins with its header and four program headers.
	headerBytes, programBytes, stubPrograms = 64, 56, 4
)

// An image is an ELF file that is being written.
type image struct {
	data []byte
	// names is its table of strings.
	names []byte
}

// add appends a table, and returns its place.
func (m *image) add(table any) uint64 {
	at := (len(m.data) + 7) &^ 7
	m.data, _ = binary.Append(append(m.data, make([]byte, at-len(m.data))...), binary.LittleEndian, table) // Each has a fixed size.
	return uint64(at)
}

func (m *image) name(s string) uint32 {
	m.names = append(append(m.names, s...), 0)
	return uint32(len(m.names) - len(s) - 1)
}

// A version is an Elf64_Verdef, and its one Elf64_Verdaux.
type version struct {
	Revision, Flags, Index, Names uint16
	Hash, NameAt, Next            uint32
	Name, NextName                uint32
}

func (s *stub) bytes() []byte {
	m := image{data: make([]byte, headerBytes+stubPrograms*programBytes), names: []byte{0}}
	code := m.add([]byte(returnZero))
	symbols, buckets, chains := make([]elf.Sym64, 1), make([]uint32, 4*len(s.symbols)), make([]uint32, 1)
	for _, name := range s.symbols {
		bucket := &buckets[elfHash(name)%uint32(len(buckets))]
		chains, *bucket = append(chains, *bucket), uint32(len(symbols))
		symbols = append(symbols, elf.Sym64{Name: m.name(name), Info: elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC), Shndx: 1, Value: code})
	}
	var dynamic []elf.Dyn64
	entry := func(tag elf.DynTag, value uint64) { dynamic = append(dynamic, elf.Dyn64{Tag: int64(tag), Val: value}) }
	entry(elf.DT_SONAME, uint64(m.name(s.name)))
	entry(elf.DT_SYMTAB, m.add(symbols))
	entry(elf.DT_SYMENT, elf.Sym64Size)
	entry(elf.DT_HASH, m.add(append(append([]uint32{uint32(len(buckets)), uint32(len(chains))}, buckets...), chains...)))
	if len(s.versions) > 0 {
		const nameAt, versionBytes = 20, 28
		var versions []version
		for i, name := range s.versions {
			versions = append(versions, version{1, 0, uint16(2 + i), 1, elfHash(name), nameAt, versionBytes, m.name(name), 0})
		}
		versions[len(versions)-1].Next = 0
		entry(elf.DT_VERDEF, m.add(versions))
		entry(elf.DT_VERDEFNUM, uint64(len(versions)))
		entry(elf.DT_VERSYM, m.add(uint16(0)))
	}
	entry(elf.DT_STRTAB, m.add(m.names))
	entry(elf.DT_STRSZ, uint64(len(m.names)))
	entry(elf.DT_NULL, 0)
	dynamicAt := m.add(dynamic)

	// It is mapped twice: to be run, and for the loader to write in.
	const page = 4096
	size, writable := uint64(len(m.data)), uint32(elf.PF_R|elf.PF_W)
	copied := (size + page - 1) / page * page
	start := image{}
	start.add(elf.Header64{
		Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_DYN), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT),
		Phoff: headerBytes, Ehsize: headerBytes, Phentsize: programBytes, Phnum: stubPrograms,
	})
	start.add([stubPrograms]elf.Prog64{
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Filesz: size, Memsz: size, Align: page},
		{Type: uint32(elf.PT_LOAD), Flags: writable, Vaddr: copied, Filesz: size, Memsz: size, Align: page},
		{Type: uint32(elf.PT_DYNAMIC), Flags: writable, Off: dynamicAt, Vaddr: copied + dynamicAt, Filesz: size - dynamicAt, Memsz: size - dynamicAt},
		{Type: uint32(elf.PT_GNU_STACK), Flags: writable},
	})
	copy(m.data, start.data)
	return m.data
}

func elfHash(name string) (h uint32) {
	for _, c := range []byte(name) {
		h = h<<4 + uint32(c)
		h = (h ^ h>>24&0xf0) & 0x0fffffff
	}
	return h
}
