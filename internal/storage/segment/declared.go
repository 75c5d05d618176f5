package segment

import "github.com/shardstat/shardstat/internal/model/schema"

// ReadDeclaredLayout returns the layout that the table had declared for the newest batch that had one.
func (s *Segment) ReadDeclaredLayout() schema.Layout {
	layout := schema.Layout{Order: s.header.declaredOrder, KeyColumn: s.header.declaredKey, ClusterColumn: s.header.declaredCluster}
	if lists := s.openSection(newTag(0, projectionColumnsSection)); !lists.isAbsent() {
		layout.Projections = viewAs[schema.ProjectionColumns](lists.readPage(0))[0]
	}
	return layout
}

func (b *builder) writeDeclaredLayout() {
	b.header.declaredOrder, b.header.declaredKey, b.header.declaredCluster = b.declared.Order, b.declared.KeyColumn, b.declared.ClusterColumn
	if b.declared.Projections != (schema.ProjectionColumns{}) {
		b.output.WriteSection(newTag(0, projectionColumnsSection), viewBytes([]schema.ProjectionColumns{b.declared.Projections}))
	}
}
